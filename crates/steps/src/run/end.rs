//! Decides whether a command's result counts, or its step must run again.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    mem,
    rc::Rc,
};

use super::Run;
use crate::{
    Action, News, Report, Result, TreeId,
    changes::{Changes, Stamp},
    folders::Found,
    graph::{Link, State},
    lookups::{Sight, rows},
};

/// How a command's task ended.
pub enum Ending {
    /// The command exited.
    Exited(Exit),
    /// It needed more memory.
    OutOfMemory,
    /// No node would take it, for this reason.
    NoNode(String),
    /// It has no exit code, for this reason.
    Failed(String),
}

/// What a command did. Paths are from the root, with no leading slash.
pub struct Exit {
    /// Whether its exit code was zero.
    pub is_success: bool,
    /// The [`digest`](crate::digest) of its result.
    pub digest: u64,
    /// The same, of only what it made, changed and removed.
    pub effect: u64,
    /// All that it made or changed.
    pub files: TreeId,
    /// The paths that it removed first.
    pub removed: Vec<String>,
    /// What it looked at, as the sandbox lists that: a letter, a path and a NUL for each.
    pub observed: String,
    /// What it printed, if it failed.
    pub complaint: String,
}

enum Verdict {
    /// The result with this digest counts.
    Accepted { digest: u64, is_success: bool },
    /// The step has no result, for this reason.
    Failed(String),
    /// The step must run again, perhaps in one more pool.
    Again(Option<usize>),
    /// It failed for want of a file that some other step may yet make.
    Held,
}

impl Run<'_> {
    /// Takes the end of a command that [`Self::start`] gave.
    pub fn end(&mut self, step: usize, ending: Ending) -> Result<()> {
        let action = self.plan.steps[step].action.as_ref().ok_or("the step has no command")?;
        if self.graph.state(step) == State::Succeeded {
            return self.end_trial(step, ending);
        }
        let memory = &mut self.steps[step].memory;
        let verdict = match ending {
            Ending::Exited(exit) => self.judge(step, action, exit)?,
            Ending::Failed(reason) => Verdict::Failed(reason),
            Ending::OutOfMemory if memory.exceeded() => Verdict::Again(None),
            Ending::NoNode(_) if memory.refused() => Verdict::Again(None),
            // Memory is not what is lacking, so no other step can run either.
            Ending::NoNode(reason) if memory.exceeded_bytes == 0 => return Err(reason),
            Ending::OutOfMemory | Ending::NoNode(_) => Verdict::Failed(format!(
                "it needs more than {} MiB of memory, and no node has much more",
                memory.exceeded_bytes >> 20
            )),
        };
        match verdict {
            Verdict::Again(pool) => self.graph.put_back(step, pool),
            Verdict::Held => self.graph.hold(step),
            Verdict::Failed(text) => {
                self.steps[step].changes = Rc::default();
                self.conclude(Report { text, ..self.report(step, News::Ended) }, false);
            }
            Verdict::Accepted { digest, is_success } => self.accept(step, digest, is_success)?,
        }
        Ok(())
    }

    fn accept(&mut self, step: usize, digest: u64, is_success: bool) -> Result<()> {
        let is_provisional =
            is_success && !self.overtakers(step, &[Sight::Listed, Sight::Unread])?.is_empty();
        let progress = &self.steps[step];
        self.stamped.push(step);
        self.accepted = Changes::merge(vec![&self.accepted, &progress.changes]);
        progress.changes.for_each_leaf(&mut String::new(), &mut |path| self.paths.mark(path));
        let report =
            self.report(step, if is_provisional { News::Provisional } else { News::Ended });
        let memory_bytes = progress.memory.worth_remembering();
        self.conclude(Report { result: Some(digest), memory_bytes, ..report }, is_success);
        Ok(())
    }

    fn conclude(&mut self, report: Report, is_success: bool) {
        let step = report.step as usize;
        let also_after = mem::take(&mut self.steps[step].also_after);
        self.reports.push(Report { also_after, ..report });
        if is_success {
            return self.graph.succeed(step);
        }
        self.failures += 1;
        self.graph.fail(step);
    }

    pub(super) fn report(&self, step: usize, news: News) -> Report {
        let text = self.plan.steps[step].action.as_ref().map_or("", Action::task_name).into();
        Report { step: step as u32, news, text, ..Report::default() }
    }

    fn judge(&mut self, step: usize, action: &Action, exit: Exit) -> Result<Verdict> {
        let changes = Rc::new(self.changes(step, action, &exit)?);
        let progress = &mut self.steps[step];
        (progress.changes, progress.effect) = (changes, exit.effect);
        progress.lookups = self.paths.read(&exit.observed);
        // A folder may gain names throughout the build, so a listing is mostly judged at the end.
        let is_first_failure = !exit.is_success && !mem::replace(&mut progress.has_failed, true);
        if self.order_after_overtakers(step, is_first_failure)? {
            return Ok(Verdict::Again(None));
        }
        if !exit.is_success
            && !self.steps[step].is_hopeless
            && let Some(text) = self.wanted_name(step, action, &exit)
        {
            self.reports.push(Report { text, ..self.report(step, News::Held) });
            self.held.push((step, exit));
            return Ok(Verdict::Held);
        }
        if let Some(path) = self.order_after_conflicts(step) {
            // Steps that only fill a cache agree once they have seen it, so they first try again
            // side by side. Those that append to one file never do.
            let takes_turns = mem::replace(&mut self.steps[step].has_conflicted, true);
            let pool = || *self.turns.entry(path).or_insert_with(|| self.graph.add_pool(1));
            return Ok(Verdict::Again(takes_turns.then(pool)));
        }
        // A step that leaves an output missing is meant to run every time, and this result may be old.
        if exit.is_success && self.steps[step].may_reuse && self.lacks_an_output(step)? {
            self.steps[step].may_reuse = false;
            return Ok(Verdict::Again(None));
        }
        Ok(Verdict::Accepted { digest: exit.digest, is_success: exit.is_success })
    }

    /// What a command did, with the stamp that it will have if it is accepted now.
    fn changes(&self, step: usize, action: &Action, exit: &Exit) -> Result<Changes> {
        let (mut changes, stamp) = (Changes::default(), self.stamped.len() as Stamp + 1);
        let given = Vec::from_iter(action.given_files.iter().map(|it| self.plan.rooted(&it.0)));
        for folder in &self.steps[step].made_folders {
            self.folders.names(folder)?.inspect(|names| changes.enter(names, stamp));
        }
        // What is inside a folder is removed first, so that this does not bring the folder back.
        let removed = exit.removed.iter().filter(|path| !given.contains(path));
        for path in BTreeSet::from_iter(removed).into_iter().rev() {
            self.folders.names(path)?.inspect(|names| changes.replace(names, stamp, None));
        }
        self.folders.take_in(&mut changes, stamp, exit.files, &given)?;
        Ok(changes)
    }

    /// A name that a command complained of and found nowhere, and that it looked for where a
    /// step could make it. A compiler looks in vain for every header, in all folders but one.
    fn wanted_name(&self, step: usize, action: &Action, exit: &Exit) -> Option<String> {
        fn name_of(path: &str) -> &str {
            path.rsplit('/').next().unwrap_or(path)
        }
        let line = action.args.last().map_or("", String::as_str);
        let text = if exit.complaint.trim().is_empty() { line } else { &exit.complaint };
        let (missed, found): (Vec<_>, Vec<_>) = rows(&exit.observed).partition(|it| it.0 == "m");
        let found = HashSet::<_>::from_iter(found.iter().map(|it| name_of(it.1)));
        let own = self.plan.steps[step].outputs.iter().chain(&action.side_outputs);
        let own = HashSet::<_>::from_iter(own.map(|it| self.plan.rooted(it)));
        let wanted = missed.into_iter().find(|&(_, path)| {
            let names = self.folders.names(path).ok().flatten();
            names.is_some_and(|it| self.steps[step].changes.at(&it).is_none())
                && !own.contains(path)
                && !found.contains(name_of(path))
                && mentions(text, name_of(path))
        });
        wanted.map(|it| name_of(it.1).into())
    }

    /// Orders a step after those whose changes its latest run would overwrite without having seen
    /// them. Returns one of the paths, if there are any.
    pub(super) fn order_after_conflicts(&mut self, step: usize) -> Option<String> {
        let (progress, mut found) = (&self.steps[step], BTreeMap::new());
        let (own, seen) = (Some(&*progress.changes), Some(&*progress.view));
        Changes::conflicts(own, &self.accepted, seen, &mut Vec::new(), &mut found);
        found.keys().for_each(|&stamp| _ = self.also_order(self.step_of(stamp), step, Link::Turn));
        found.into_values().min()
    }

    pub(super) fn step_of(&self, stamp: Stamp) -> usize {
        self.stamped[stamp as usize - 1]
    }

    /// Returns whether the link is new.
    pub(super) fn also_order(&mut self, earlier: usize, step: usize, link: Link) -> bool {
        let is_new = self.graph.order(earlier, step, link);
        self.steps[step].also_after.extend(is_new.then_some(earlier as u32));
        is_new
    }

    fn lacks_an_output(&self, step: usize) -> Result<bool> {
        let view = self.view_at_end(step);
        for output in &self.plan.steps[step].outputs {
            if let (_, Found::Nothing) = self.folders.resolve(&view, self.plan.names(output))? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Whether `text` has `name`, other than as a part of a longer name.
fn mentions(text: &str, name: &str) -> bool {
    let is_in_name = |it: char| it.is_alphanumeric() || "_-+".contains(it);
    text.match_indices(name).any(|(at, _)| {
        let (before, after) = (&text[..at], &text[at + name.len()..]);
        !before.ends_with(|it| is_in_name(it) || it == '.')
            && !after.trim_start_matches('.').starts_with(is_in_name)
    })
}
