//! Says which steps may leave this machine, from the user's patterns and the farm's own judgement.

use std::{path::Path, time::Duration};

use super::{committed::Committed, patterns::Patterns};
use crate::{
    Event, Options,
    error::Result,
    farm::{Connect, Farm, PLACEHOLDER, Placement, Ready},
    plan::Plan,
    project::{Project, Step},
};

pub struct Placer<'a> {
    pub farm: Farm<'a>,
    local: Patterns,
    remote: Patterns,
    has_image: bool,
}

impl<'a> Placer<'a> {
    pub fn new(
        options: &Options,
        project: &Project,
        tell: &dyn Fn(Event),
        connect: Connect<'a>,
    ) -> Result<Self> {
        let (mut options, committed) = (options.clone(), Committed::read(project, tell)?);
        let all = [&options.remote[..], &committed.remote].concat();
        let remote = Patterns::to_send(&all, &project.folder)?;
        // The project's file speaks only for its own patterns.
        let declared = match (options.declares_shared, committed.declares_shared) {
            (true, _) => &all[..],
            (false, true) => &committed.remote,
            (false, false) => &[],
        };
        let declared = Patterns::to_send(declared, &project.folder)?;
        if (options.shares || committed.shares) && options.mapping.is_none() {
            options.mapping = checkout(project).map(|it| (it, PLACEHOLDER.into()));
        }
        options.drops_variables |= committed.drops_variables;
        options.uploads.splice(..0, committed.uploads);
        let local = Patterns::to_keep(&options.local, &project.folder)?;
        let farm = Farm::new(&options, (declared, local.clone()), project, connect)?;
        Ok(Self { farm, local, remote, has_image: options.image.is_some() })
    }

    pub fn placement(&mut self, step: Step) -> Placement {
        let is_console = step.edge.is_console();
        if is_console && !self.has_image || step.command.generator || self.local.name(step) {
            return Placement::Here;
        }
        self.farm.placement(step, !is_console && self.remote.name(step))
    }

    /// Whether a step is a compile, a link or an archive, and so needs no pattern to be sent.
    pub fn uses_toolchain(&mut self, step: Step) -> bool {
        self.farm.placement(step, false) != Placement::Here
    }

    pub fn would_send(&mut self, project: &Project, plan: &Plan) -> Vec<String> {
        let steps = plan.steps(project).map(|it| it.0);
        let steps = steps.filter(|&it| self.placement(it) == Placement::Anywhere);
        let steps = Vec::from_iter(steps.map(|it| ready(project, plan, it, Duration::ZERO)));
        self.farm.would_send(project, &steps)
    }
}

/// The nearest folder that has both the build folder and the top of the sources, unless that is the root
/// or its path is too long to share.
fn checkout(project: &Project) -> Option<String> {
    let build_folder = Path::new(&project.folder);
    // Any folder may be mapped, since a step that leaves it is noticed. So a guess costs only sharing.
    let top = project.top.as_deref().map(Path::new).or(build_folder.parent())?;
    let common = top.ancestors().find(|it| build_folder.starts_with(it))?.to_str()?;
    (2..=PLACEHOLDER.len()).contains(&common.len()).then(|| common.into())
}

/// Describes a step to the farm.
pub fn ready<'a>(project: &'a Project, plan: &Plan, step: Step<'a>, cost: Duration) -> Ready<'a> {
    let deps = plan.deps(step.id).iter().map(|&it| project.manifest.path(it)).collect();
    Ready { step, deps, cost, cost_after: plan.distance(step.id).time }
}
