//! Ninja's rules for whether an edge is stale. No other rule makes a step run.

use kiln_ninja::{EdgeId, Manifest, PathId};

use super::Plan;
use crate::{
    logs::Logs,
    project::{Project, Step, timed_inputs},
};

/// The first rule that makes an edge stale.
#[derive(Clone, Copy)]
pub enum Stale {
    /// What its compiler named is not known, or was logged for an older output.
    NoDeps,
    ChangedInput(PathId),
    MissingOutput(PathId),
    /// This input is newer than an output, or than the start of the run that made it.
    NewerInput(PathId),
    NotLogged,
    OtherCommand,
}

impl Stale {
    pub fn explain(self, manifest: &Manifest) -> String {
        match self {
            Self::NoDeps => "its list of dependencies is missing or out of date".into(),
            Self::ChangedInput(it) => format!("{} was rebuilt or is missing", manifest.path(it)),
            Self::MissingOutput(it) => format!("{} does not exist", manifest.path(it)),
            Self::NewerInput(it) => format!("{} is newer", manifest.path(it)),
            Self::NotLogged => "it is not in .ninja_log".into(),
            Self::OtherCommand => "its command has changed, or its last run was killed".into(),
        }
    }
}

/// An input, and its time.
type Newest = Option<(i64, PathId)>;

impl Plan {
    /// Says why an edge is stale, if it is, and marks its outputs to match.
    pub(super) fn judge(&mut self, project: &Project, logs: &Logs, id: EdgeId) -> Option<Stale> {
        let stale = self.check(project, logs, id).err();
        for &output in project.manifest.edge(id).outputs() {
            self.files.get(project, output).is_changed = stale.is_some();
        }
        stale
    }

    fn check(&mut self, project: &Project, logs: &Logs, id: EdgeId) -> Result<(), Stale> {
        let (edge, mut newest) = (project.manifest.edge(id), None);
        let deps = self.nodes[id.index()].deps.as_ref().ok_or(Stale::NoDeps)?;
        for input in timed_inputs(edge).chain(deps.iter().copied()) {
            let file = self.files.get(project, input);
            if file.is_changed {
                return Err(Stale::ChangedInput(input));
            }
            newest = newest.max(Some((file.time_ns, input)));
        }
        match project.step(id) {
            Some(step) => self.check_outputs(project, logs, step, newest),
            None => self.check_phony(project, id, newest),
        }
    }

    fn check_phony(&mut self, project: &Project, id: EdgeId, newest: Newest) -> Result<(), Stale> {
        let edge = project.manifest.edge(id);
        for &output in edge.outputs() {
            let file = self.files.get(project, output);
            if file.exists {
                continue;
            } else if edge.inputs().is_empty() {
                // This is how a build file asks for a step to run every time.
                return Err(Stale::MissingOutput(output));
            }
            file.time_ns = file.time_ns.max(newest.map_or(0, |it| it.0));
        }
        Ok(())
    }

    fn check_outputs(
        &mut self,
        project: &Project,
        logs: &Logs,
        step: Step,
        newest: Newest,
    ) -> Result<(), Stale> {
        let not_before_inputs = |time_ns| match newest {
            Some((input_ns, input)) if time_ns < input_ns => Err(Stale::NewerInput(input)),
            _ => Ok(()),
        };
        let (hash, is_generator) = (logs.commands.hash(step), step.command.generator);
        for &output in step.edge.outputs() {
            let file = *self.files.get(project, output);
            if !file.exists {
                return Err(Stale::MissingOutput(output));
            }
            let entry = logs.commands.get(project.manifest.path(output));
            // A `restat` step may rightly have left an old output, so only the log dates it.
            if !(step.command.restat && entry.is_some()) {
                not_before_inputs(file.time_ns)?;
            }
            // A build file is first made by hand, and making it changes its own command.
            match entry {
                Some(it) if it.command_hash != hash && !is_generator => {
                    return Err(Stale::OtherCommand);
                }
                Some(it) => not_before_inputs(it.time_ns)?,
                None if is_generator => {}
                None => return Err(Stale::NotLogged),
            }
        }
        Ok(())
    }
}
