//! Ends a build that was held back by unvouched files or withheld variables with the lines that would free it.

use std::collections::BTreeSet;

use ahash::AHashSet;
use kiln_ninja::EdgeId;

use super::{
    Farm,
    command::Command,
    paths::{self, is_within},
    private::EVERYTHING,
};
use crate::{
    project::{Project, Step},
    run::committed::{DROP_LINE, FILE, UPLOAD_LINE},
};

/// With more files than this, one line for all is suggested.
const MAX_NAMED: usize = 20;

#[derive(Default)]
pub struct HeldBack {
    steps: AHashSet<EdgeId>,
    /// The places that those steps, and the replays of compiles, have needed.
    places: BTreeSet<String>,
    /// The paths in their depfiles.
    deps: AHashSet<String>,
    /// The named steps that might have missed a variable.
    pub by_variables: AHashSet<EdgeId>,
}

impl HeldBack {
    /// Notes what a step's depfile has named. On the farm, a compile stops at the first file that it lacks.
    pub fn ran_here(&mut self, step: Step, deps: &[&str]) {
        if self.steps.contains(&step.id) {
            deps.iter().for_each(|&it| _ = self.deps.contains(it) || self.deps.insert(it.into()));
        }
    }
}

impl Farm<'_> {
    /// Notes that a step which is out cannot go on without these unvouched files.
    pub(super) fn hold_back(&mut self, id: EdgeId, places: &[String]) {
        let trip = &self.trips[&id];
        // A script looks at much that it does not need. The step that needs its output names that.
        if !trip.is_scripts_replay() {
            self.held_back.places.extend(places.iter().cloned());
            self.held_back.steps.extend((!trip.is_replay).then_some(id));
        }
    }

    pub(super) fn advice_on_variables(&self, project: &Project) -> Option<String> {
        let count = Some(self.held_back.by_variables.len()).filter(|&it| it > 0)?;
        let names = Vec::from_iter(self.variables.lacked().take(3)).join(", ");
        Some(format!(
            "{} kept off the cluster by variables that are not sent, such as {names}.\n\
            Send those that steps need with --env. If they need no others, add this to {}:\n    {DROP_LINE}",
            steps_were(count),
            paths::join(project.top_or_folder(), FILE)
        ))
    }

    /// `None` unless the user can do something about those files.
    pub(super) fn advice_on_files(&mut self, project: &Project) -> Option<String> {
        let HeldBack { steps, mut places, deps, .. } = std::mem::take(&mut self.held_back);
        let list = self.list.as_mut().filter(|_| !steps.is_empty())?;
        for place in Vec::from_iter(deps.iter().filter_map(|it| list.withheld(it))) {
            if list.privacy.producer(&place).is_none_or(|it| self.replays.has_failed(it)) {
                places.insert(place);
            }
        }
        // An object follows its sources, and what was made from a private file is not to be offered.
        let privacy = &mut list.privacy;
        places.retain(|place| {
            let maker = privacy.producer(place).and_then(|it| project.step(it));
            let is_hidden = maker.is_some_and(|step| {
                Command::of(step, &project.folder).has_compiler()
                    || privacy.rules.are_met_by(project, step)
            });
            !is_hidden && !privacy.forbids_upload(place)
        });
        let top = project.top_or_folder();
        let failure = privacy.checkouts.failure(top).filter(|_| !self.uploads.has_everything);
        let patterns = places.iter().map(|it| pattern_for(it, project)).collect::<Option<Vec<_>>>();
        let is_many = failure.is_some() || places.len() > MAX_NAMED && !self.uploads.has_everything;
        let lines = patterns.filter(|_| !is_many).unwrap_or_else(|| vec![EVERYTHING.into()]);

        let count = steps_were(steps.len());
        let cause = failure.map(|it| format!(" ({it})")).unwrap_or_default();
        let mut text =
            format!("{count} kept off the cluster by files that Git does not track{cause}:\n");
        text.extend(places.iter().take(MAX_NAMED).map(|it| format!("    {it}\n")));
        if places.len() > MAX_NAMED {
            text += &format!("    and {} more\n", places.len() - MAX_NAMED);
        }
        let what = match lines == [EVERYTHING] {
            true => "To send every file that a step needs, apart from those in .kilnignore",
            false => "If they hold no secret",
        };
        text += &format!("{what}, add this to {}:", paths::join(top, FILE));
        text.extend(lines.iter().map(|it| format!("\n    {UPLOAD_LINE}{it}")));
        (!places.is_empty()).then_some(text)
    }
}

fn steps_were(count: usize) -> String {
    if count == 1 { "1 step was".into() } else { format!("{count} steps were") }
}

/// A pattern for just this file, in any build folder. `None` if it is outside the project.
fn pattern_for(place: &str, project: &Project) -> Option<String> {
    let mut folders = [&*project.folder, project.top_or_folder()].into_iter();
    let inside = &place[folders.find(|it| is_within(place, it))?.trim_end_matches('/').len()..];
    let is_plain = |it: char| it.is_alphanumeric() || "/._-+@ ".contains(it);
    let escape = |it: char| if is_plain(it) { it.to_string() } else { "?".into() };
    Some(inside.chars().map(escape).collect())
}
