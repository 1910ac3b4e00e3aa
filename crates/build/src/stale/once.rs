//! A step that deploys, installs or runs a program cannot be undone. **Once it has run on this
//! machine, it does not run again in that build**, whatever becomes of the steps before it.

use kiln_command::NETWORK_MARKER;
use kiln_ninja::EdgeId;

use super::Survey;
use crate::{Event, build::Build, project::Step};

impl Build<'_> {
    /// To be called when a step has ended on this machine. Only one that is there to make files may
    /// yet be rechecked.
    pub(crate) fn note_ran_here(&mut self, id: EdgeId) {
        let acts = |step: Step| {
            step.edge.is_console()
                || self.project.is_stamp(step)
                || self.project.lacks_an_output(step)
                || self.places_read_here(step, &[]).iter().any(|it| it == NETWORK_MARKER)
        };
        if !self.is_all_here && self.project.step(id).is_some_and(acts) {
            self.acted.insert(id);
        }
    }

    /// Takes out of `here` the console steps that nothing waits for, while there is other work. That
    /// work may yet make the steps before them run again.
    pub(crate) fn leave_for_last(&self, here: &mut Vec<EdgeId>, has_job: bool, survey: &Survey) {
        let project = &self.project;
        let is_console = |id: EdgeId| project.manifest.edge(id).is_console();
        if self.is_all_here || !here.iter().copied().any(is_console) {
            return;
        }
        let steps = survey.unsettled().filter(|&it| project.step(it).is_some());
        let awaited = project.with_all_ancestors(steps.flat_map(|it| project.before(it)).collect());
        let is_awaited = |it: &EdgeId| awaited.contains(it) || self.awaited.contains(it);
        if has_job || here.iter().any(|it| is_awaited(it) || !is_console(*it)) {
            // They keep their order among themselves.
            let mut waits = false;
            here.retain(|&id| {
                let is_last = is_console(id) && !is_awaited(&id);
                waits |= is_last && project.before(id).next().is_some();
                !(is_last && waits)
            });
        }
        // They take turns in any case, and one may make stale what the next is to use.
        let first = here.iter().copied().find(|&it| is_console(it));
        here.retain(|&it| !is_console(it) || Some(it) == first);
    }

    /// Names those steps whose inputs this build has since made again.
    pub(crate) fn tell_of_early_acts(&self, survey: &Survey) {
        for step in self.acted.iter().filter_map(|&it| self.project.step(it)) {
            let saw = self.past(step).into_iter().flat_map(|it| it.saw.iter());
            let mut saw = saw.map(|it| self.memory.fact(it));
            if survey.status(step.id).is_old
                && self.follows_a_repeat(step.id)
                && let Some((place, _)) = saw.find(|it| self.disk.state(it.0) != *it.1)
            {
                let name = step.name;
                (self.tell)(Event::Warning(format!(
                    "{place} was made again after {name} had run; build again to bring that up to date"
                )));
            }
        }
    }
}
