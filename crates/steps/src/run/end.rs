//! Decides whether a command's result counts, or its step must run again.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    rc::Rc,
};

use super::Run;
use crate::{
    Action, Report, Result, TreeId,
    changes::{Changes, Stamp},
    folders::Found,
    graph::State,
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
    /// All that it made or changed.
    pub files: TreeId,
    /// The paths that it removed first.
    pub removed: Vec<String>,
    /// The paths that it looked for in vain, each as far as its first missing name.
    pub missed: Vec<String>,
}

enum Verdict {
    /// The result with this digest counts.
    Accepted { digest: u64, is_success: bool },
    /// The step has no result, for this reason.
    Failed(String),
    /// The step must run again, perhaps in another pool.
    Again(Option<usize>),
}

impl Run<'_> {
    /// Takes the end of a command that [`Self::start`] gave. Returns its step's report, unless that
    /// is to run again. Results are to be applied in the order of their reports.
    pub fn end(&mut self, step: usize, ending: Ending) -> Result<Option<Report>> {
        let action = self.plan.steps[step].action.as_ref().ok_or("the step has no command")?;
        let memory = &mut self.steps[step].memory;
        let verdict = match ending {
            Ending::Exited(exit) => self.judge(step, action, &exit)?,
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
        let (result, is_success, text) = match verdict {
            Verdict::Again(pool) => {
                self.graph.put_back(step, pool);
                return Ok(None);
            }
            Verdict::Failed(reason) => (None, false, reason),
            Verdict::Accepted { digest, is_success } => {
                self.stamped.push(step);
                self.accepted = Changes::merge(vec![&self.accepted, &self.steps[step].changes]);
                (Some(digest), is_success, action.task_name().into())
            }
        };
        if is_success {
            self.succeed(step)?;
        } else {
            self.failures += 1;
            self.graph.fail(step);
        }
        let progress = &mut self.steps[step];
        let memory_bytes = result.and(progress.memory.worth_remembering());
        let also_after = mem::take(&mut progress.also_after);
        Ok(Some(Report { step: step as u32, result, memory_bytes, also_after, text }))
    }

    fn judge(&mut self, step: usize, action: &Action, exit: &Exit) -> Result<Verdict> {
        self.steps[step].changes = Rc::new(self.changes(step, action, exit)?);
        let makers = self.makers_of_missed(step, exit)?;
        if !makers.is_empty() {
            makers.into_iter().for_each(|maker| self.also_order(maker, step));
            return Ok(Verdict::Again(None));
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

    /// The steps that make what a command looked for in vain, and that it could come after.
    ///
    /// A success counts only their declared outputs and the folders of those, which does not depend
    /// on timing. A failure has nothing to lose, so it also counts whatever else has been made by now.
    fn makers_of_missed(&self, step: usize, exit: &Exit) -> Result<BTreeSet<usize>> {
        let mut makers = BTreeSet::new();
        for path in &exit.missed {
            let producer = self.producers.get(path).copied();
            // In the order of bytes, `0` follows `/`.
            let inside = self.producers.range(format!("{path}/")..format!("{path}0"));
            let is_wanted = |it: &usize| self.graph.state(*it) != State::Unwanted;
            let mut inside = inside.map(|(_, &producer)| producer).filter(is_wanted).peekable();
            let is_declared = producer.is_some() || inside.peek().is_some();
            if producer == Some(step) || (exit.is_success && !is_declared) {
                continue;
            }
            let Some(names) = self.folders.names(path)? else { continue };
            let is_missing =
                |view| self.folders.find(view, path).map(|it| matches!(it, Found::Nothing));
            // It may have removed the path itself.
            if !is_missing(&self.steps[step].view)? {
                continue;
            }
            if let Some(made) = self.accepted.at(&names)
                && !is_missing(&self.accepted)?
            {
                makers.insert(self.step_of(made.cleared.max(made.entered)));
            }
            makers.extend(inside);
            makers.extend(producer.filter(|&it| self.graph.state(it) == State::Open));
        }
        if !makers.is_empty() {
            let descendants = self.graph.descendants(step);
            makers.retain(|&it| {
                !descendants.contains_key(&it) && self.graph.state(it) != State::Failed
            });
            self.graph.after(step).iter().for_each(|known| _ = makers.remove(known));
        }
        Ok(makers)
    }

    /// Orders a step after those whose changes its latest run would overwrite without having seen
    /// them. Returns one of the paths, if there are any.
    pub(super) fn order_after_conflicts(&mut self, step: usize) -> Option<String> {
        let (progress, mut found) = (&self.steps[step], BTreeMap::new());
        let (own, seen) = (Some(&*progress.changes), Some(&*progress.view));
        Changes::conflicts(own, &self.accepted, seen, &mut Vec::new(), &mut found);
        found.keys().for_each(|&stamp| self.also_order(self.step_of(stamp), step));
        found.into_values().min()
    }

    fn step_of(&self, stamp: Stamp) -> usize {
        self.stamped[stamp as usize - 1]
    }

    fn also_order(&mut self, earlier: usize, step: usize) {
        self.graph.order(earlier, step);
        self.steps[step].also_after.push(earlier as u32);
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
