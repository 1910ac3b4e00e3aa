//! Which stale steps Ninja would run too. Those are *due*. The others are only *rechecked*.

use ahash::AHashSet;
use kiln_ninja::{Edge, EdgeId, PathId};

use super::Survey;
use crate::{
    build::Build,
    project::{Project, timed_inputs},
};

/// What the steps that have ended mean for those that follow them.
#[derive(Default)]
pub struct Dues {
    /// The outputs that Ninja would count as changed in this build.
    renewed: AHashSet<PathId>,
    /// The outputs of rechecks, which may be newer than they would be under Ninja.
    rechecked: AHashSet<PathId>,
    /// The steps that Ninja's rules have found fresh in this build.
    cleared: AHashSet<EdgeId>,
}

impl Dues {
    pub fn is_renewed(&self, path: PathId) -> bool {
        self.renewed.contains(&path)
    }

    pub fn is_rechecked(&self, edge: &Edge) -> bool {
        edge.outputs().iter().any(|it| self.rechecked.contains(it))
    }

    pub fn renew(&mut self, project: &Project, outputs: Vec<PathId>) {
        project.add_with_phonies(&mut self.renewed, outputs);
    }

    pub(super) fn take_in(&mut self, project: &Project, survey: &Survey) {
        let is_fresh = |it: &&EdgeId| !survey.status(**it).is_old && !project.awaits_dyndep(**it);
        self.cleared.extend(survey.order.iter().filter(is_fresh));
    }
}

impl Build<'_> {
    /// Whether Ninja would run a step, now that all before it have ended.
    pub(crate) fn is_due(&self, survey: &Survey, id: EdgeId) -> bool {
        let (dues, edge, status) = (&self.dues, self.project.manifest.edge(id), survey.status(id));
        let mut paths = timed_inputs(edge).chain(edge.outputs().iter().copied());
        let is_kilns_doing =
            dues.cleared.contains(&id) && paths.any(|it| dues.rechecked.contains(&it));
        !self.fates.contains_key(&id)
            && (status.is_endless
                || status.is_old && !is_kilns_doing
                || timed_inputs(edge).any(|it| dues.is_renewed(it)))
    }

    /// Notes that a step has succeeded, for the sake of those that follow it.
    pub(crate) fn pass_on(&mut self, survey: &Survey, id: EdgeId, was_due: bool) {
        let (project, manifest) = (&self.project, &self.project.manifest);
        let mut outputs = manifest.edge(id).outputs().to_vec();
        if !was_due {
            return project.add_with_phonies(&mut self.dues.rechecked, outputs);
        }
        let mut before_ns = survey.status(id).restat_ns.iter();
        outputs.retain(|&it| before_ns.next() != Some(&project.modified_ns(manifest.path(it))));
        self.dues.renew(project, outputs);
    }
}
