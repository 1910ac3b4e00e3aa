//! Notes how a step ended: for the user, for Ninja, and for Kiln's next build.

use std::{fs, ops::RangeInclusive, time::Duration};

use ahash::AHashMap;
use kiln_ninja::{Deps, EdgeId, PathId, canonical};

use crate::{
    Event, StepReport,
    build::{Build, Fate},
    error::Result,
    logs::{Entry, Logs},
    memory::{FactId, PastStep},
    project::{Project, Step, timed_inputs},
};

const MSVC_PREFIX: &str = "Note: including file: ";
/// A file server's clock may be this far ahead of ours.
const MAX_LEAD_NS: i64 = 2_000_000_000;

/// The present, or an input's time if that is only a little later.
pub fn caught_up_ns(now_ns: i64, input_ns: i64) -> i64 {
    if input_ns < now_ns + MAX_LEAD_NS { now_ns.max(input_ns) } else { now_ns }
}

/// The times of inputs, each of which is read once. An input is not asked about until it is made.
#[derive(Default)]
pub struct InputTimes {
    declared_ns: AHashMap<PathId, i64>,
    discovered_ns: AHashMap<String, i64>,
}

impl InputTimes {
    pub fn newest_ns(&mut self, project: &Project, step: Step, discovered: &[String]) -> i64 {
        let mut newest_ns =
            timed_inputs(step.edge).map(|it| self.of(project, it)).fold(1, i64::max);
        for path in discovered {
            newest_ns = newest_ns.max(self.discovered_ns.get(path).copied().unwrap_or_else(|| {
                let time_ns = project.modified_ns(path).unwrap_or(0);
                *self.discovered_ns.entry(path.clone()).or_insert(time_ns)
            }));
        }
        newest_ns
    }

    /// A phony output that is no file has the time of its newest input.
    fn of(&mut self, project: &Project, path: PathId) -> i64 {
        let (manifest, mut unfinished) = (&project.manifest, vec![(path, false)]);
        while let Some((path, has_inputs)) = unfinished.pop() {
            let maker = manifest.producer(path).map(|it| manifest.edge(it));
            let inputs = maker.filter(|it| it.is_phony()).into_iter().flat_map(timed_inputs);
            if has_inputs {
                let newest_ns = inputs.map(|it| self.declared_ns[&it]).max().unwrap_or(0);
                self.declared_ns.insert(path, newest_ns);
            } else if !self.declared_ns.contains_key(&path) {
                let time_ns = project.modified_ns(manifest.path(path));
                self.declared_ns.insert(path, time_ns.unwrap_or(0));
                if time_ns.is_none() {
                    unfinished.push((path, true));
                    unfinished.extend(inputs.map(|it| (it, false)));
                }
            }
        }
        self.declared_ns[&path]
    }
}

/// The time up to which a step on the cluster is known to have seen its inputs. `span_ns` goes from
/// when the folders were sent to its newest input. Of the files that were written in between, it
/// saw only those that its job made.
pub fn vouched_ns(
    project: &Project,
    step: Step,
    discovered: &[String],
    span_ns: RangeInclusive<i64>,
    mut is_made: impl FnMut(&str) -> bool,
) -> i64 {
    let (sent_ns, newest_ns) = span_ns.into_inner();
    if newest_ns <= sent_ns {
        return sent_ns;
    }
    let declared = project.inputs_behind_phonies(step.edge);
    let declared = declared.iter().map(|&it| project.manifest.path(it));
    let edited_ns = |path| project.modified_ns(path).filter(|&it| it > sent_ns && !is_made(path));
    let inputs = declared.chain(discovered.iter().map(String::as_str));
    inputs.filter_map(edited_ns).map(|it| it - 1).fold(newest_ns, i64::min)
}

/// What Ninja's logs hold of a success.
pub struct Success {
    pub duration: Duration,
    /// The outputs were made from no input that is newer than this.
    pub inputs_ns: i64,
    pub discovered: Vec<String>,
}

impl Logs {
    /// Makes Ninja take a step for stale, whatever the times of its outputs.
    pub fn disown(&mut self, step: Step) -> Result<()> {
        for output in step.outputs() {
            // A generator's output needs no entry to count as fresh.
            let entry = self.commands.get(output);
            if entry.map_or(step.command.generator, |it| *it != Entry::default()) {
                self.commands.add(output, Entry::default())?;
            }
        }
        Ok(())
    }
}

impl Build<'_> {
    pub(crate) fn report(&mut self, id: EdgeId, fate: Fate, messages: &[u8], failure: &[String]) {
        let Some(step) = self.project.step(id) else { return };
        *self.end_counts.entry(id).or_default() += 1;
        let known = self.fates.entry(id).or_insert(fate);
        if fate != Fate::Reused {
            *known = fate;
        }
        (self.tell)(Event::Step(StepReport {
            number: self.fates.len(),
            total: self.total.max(self.fates.len()),
            description: &step.command.description,
            command: &step.command.line,
            outputs: step.outputs().collect(),
            has_console: step.edge.is_console(),
            messages,
            failure,
        }));
    }

    /// Returns the inputs that a compiler named. As Ninja does after a success, this removes the
    /// response file and a depfile that goes into the log, and takes MSVC's list out of its messages.
    pub(crate) fn consume_lists(&self, step: Step, messages: &mut Vec<u8>) -> Result<Vec<String>> {
        let (project, path) = (&self.project, step.command.depfile.as_deref());
        let depfile = path.map(|it| project.read_depfile(it)).transpose()?.flatten();
        let logged = path.filter(|_| step.command.deps == Deps::Gcc);
        for path in logged.into_iter().chain(step.response_file()) {
            _ = fs::remove_file(project.absolute(path));
        }
        let mut paths = depfile.map_or(Vec::new(), |it| it.inputs);
        if step.command.deps == Deps::Msvc {
            let prefix = Some(&*step.command.msvc_deps_prefix).filter(|it| !it.is_empty());
            for line in std::mem::take(messages).split_inclusive(|&it| it == b'\n') {
                match line.strip_prefix(prefix.unwrap_or(MSVC_PREFIX).as_bytes()) {
                    Some(path) => paths.push(String::from_utf8_lossy(path).trim().into()),
                    None => messages.extend(line),
                }
            }
        }
        Ok(paths.iter().map(|it| canonical(&self.mapping.inward(it))).collect())
    }

    /// The inputs that a compiler named when the step last ran.
    pub(crate) fn logged_inputs(&self, step: Step, logs: &Logs) -> Result<Vec<String>> {
        let path = step.command.depfile.as_deref().filter(|_| step.command.deps == Deps::None);
        let Some(path) = path else { return Ok(logs.deps.inputs(step.name)) };
        let inputs = self.project.read_depfile(path)?.into_iter().flat_map(|it| it.inputs);
        Ok(inputs.map(|it| canonical(&self.mapping.inward(&it))).collect())
    }

    pub(crate) fn log_success(&self, step: Step, success: &Success, logs: &mut Logs) -> Result<()> {
        let end_ms = self.began.elapsed().as_millis() as u64;
        let start_ms = end_ms.saturating_sub(success.duration.as_millis() as u64);
        let command_hash = logs.commands.hash(&step.command.line, step.response());
        let entry = Entry { start_ms, end_ms, time_ns: success.inputs_ns, command_hash };
        for output in step.outputs() {
            if step.command.deps != Deps::None {
                let time_ns = self.project.modified_ns(output).unwrap_or(0);
                logs.deps.add(output, time_ns, &success.discovered)?;
            }
            let logged = logs.commands.get(output).map(|it| (it.time_ns, it.command_hash));
            if logged != Some((entry.time_ns, command_hash)) {
                logs.commands.add(output, entry)?;
            }
        }
        Ok(())
    }

    pub(crate) fn remember(
        &mut self,
        id: EdgeId,
        (saw, left): (Vec<FactId>, Vec<FactId>),
        logs: &Logs,
    ) {
        let Some(step) = self.project.step(id) else { return };
        let kept_depfile =
            step.command.depfile.as_deref().filter(|_| step.command.deps == Deps::None);
        let past = PastStep {
            key: self.key(step),
            saw: saw.into_iter().collect(),
            left: left.into_iter().collect(),
            is_observed: true,
            spared: Default::default(),
            due_ns: self.rechecks.due_ns.get(&id).copied(),
            ran_here_ns: None,
            busy_ns: Vec::new(),
            changed_as_it_ran: Vec::new(),
            cannot_repeat: false,
            logged_ns: logs.commands.get(step.name).map(|it| it.time_ns),
            links: None,
            runs_here: self.returned.get(&id).is_some_and(|it| it.is_for_good)
                || self.past(step).is_some_and(|it| it.runs_here),
            is_endless: step
                .outputs()
                .chain(kept_depfile)
                .any(|it| self.project.modified_ns(it).is_none()),
        };
        self.memory.refused.remove(step.name);
        self.memory.steps.insert(step.name.into(), past);
    }

    /// Makes Kiln take a step for stale, and Ninja too unless it was only rechecked.
    pub(crate) fn forget(&mut self, id: EdgeId, logs: &mut Logs) -> Result<()> {
        let Some(step) = self.project.step(id) else { return Ok(()) };
        // What it read is still the best guess at what it will read.
        self.memory.steps.get_mut(step.name).into_iter().for_each(|it| it.key = [0; 32]);
        if self.dues.is_rechecked(id) { Ok(()) } else { logs.disown(step) }
    }
}
