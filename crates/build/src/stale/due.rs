//! Which stale steps Ninja would run too. Those are *due*. The others are only *rechecked*.

use ahash::AHashSet;
use kiln_ninja::{EdgeId, PathId};

use super::{Survey, times::Times};
use crate::{
    build::Build,
    error::Result,
    logs::Logs,
    project::{Project, Step, timed_inputs},
};

/// What the steps that have ended mean for those that follow them.
#[derive(Default)]
pub struct Dues {
    /// The outputs that Ninja would count as changed in this build.
    renewed: AHashSet<PathId>,
    /// The steps that have been rechecked.
    rechecked: AHashSet<EdgeId>,
}

impl Dues {
    pub fn is_renewed(&self, path: PathId) -> bool {
        self.renewed.contains(&path)
    }

    pub fn is_rechecked(&self, id: EdgeId) -> bool {
        self.rechecked.contains(&id)
    }

    pub fn renew(&mut self, project: &Project, outputs: Vec<PathId>) {
        project.add_with_phonies(&mut self.renewed, outputs);
    }
}

impl Build<'_> {
    /// Whether Ninja would run a step, now that all before it have ended.
    pub(crate) fn is_due(&self, survey: &Survey, id: EdgeId) -> bool {
        let (dues, edge, status) = (&self.dues, self.project.manifest.edge(id), survey.status(id));
        !self.fates.contains_key(&id)
            && (status.is_endless
                || status.is_old_anyway && !dues.is_rechecked(id)
                || timed_inputs(edge).any(|it| dues.is_renewed(it)))
    }

    /// The steps of any target that Ninja would run only because of what rechecks have written.
    pub(crate) fn left_behind(&self, logs: &Logs) -> Result<Vec<Step<'_>>> {
        let (project, manifest) = (&self.project, &self.project.manifest);
        let outputs = manifest.edges().iter().filter_map(|it| it.outputs().first().copied());
        let order = manifest.order(&Vec::from_iter(outputs))?;
        let (times, mut behind) = (Times::read(self, logs, &order), AHashSet::new());
        for &id in &order {
            let own = project.step(id).map(|it| times.judge(it)).transpose()?.unwrap_or_default();
            let inputs = timed_inputs(manifest.edge(id)).chain(own.generated_inputs);
            let mut makers = inputs.filter_map(|it| manifest.producer(it));
            if !own.is_stale_anyway && (own.is_stale || makers.any(|it| behind.contains(&it))) {
                behind.insert(id);
            }
        }
        let behind = order.into_iter().filter(|it| behind.contains(it));
        Ok(behind.filter_map(|it| project.step(it)).collect())
    }

    /// Notes that a step has succeeded, for the sake of those that follow it.
    pub(crate) fn pass_on(&mut self, survey: &Survey, id: EdgeId, was_due: bool) {
        let (project, manifest) = (&self.project, &self.project.manifest);
        let mut outputs = manifest.edge(id).outputs().to_vec();
        if !was_due {
            self.dues.rechecked.insert(id);
            return;
        }
        let mut before_ns = survey.status(id).restat_ns.iter();
        outputs.retain(|&it| before_ns.next() != Some(&project.modified_ns(manifest.path(it))));
        self.dues.renew(project, outputs);
    }
}
