//! The state of each edge that the targets need.
//!
//! A plan begins with a scan, which reads each file's time once and finds the edges that are up to
//! date. Any other edge waits for those that make its inputs, and is judged again when they have
//! ended, since a `restat` step may have left its output alone. The second judgement goes by the
//! times that the scan read, as Ninja's does, so a file that is saved during a build is left for
//! the next one.

mod files;
mod scan;
mod stale;

use std::time::Duration;

use files::Files;
use kiln_ninja::{EdgeId, PathId};
pub use stale::Stale;

use crate::{
    error::{Error, Result},
    logs::Logs,
    project::{Project, Step},
};

/// Where an edge stands. It only ever moves down this list, except that a step whose result on the
/// farm is discarded becomes [`State::Ready`] again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum State {
    /// No target is known to need it.
    #[default]
    Unseen,
    /// The scan is among its inputs. To meet it again is to have found a cycle.
    Scanning,
    /// Some edge that makes one of its inputs is not done.
    Waiting {
        /// The inputs before this index have been made.
        next_input: usize,
        /// Whether it counts as a step that will run, by what is known so far.
        is_expected: bool,
    },
    /// It is stale and its inputs are on disk. It waits for its pool or for a free slot.
    Ready,
    /// Its command runs on this machine.
    Here(Start),
    /// It has been sent to the farm, and nothing here has changed for it.
    OnFarm(Start),
    /// Its outputs are up to date.
    Done(Origin),
    /// Its command failed or was interrupted, so all that follows it waits for ever.
    Failed,
}

/// When a step was started or sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Start {
    /// From the start of the build.
    pub elapsed: Duration,
    /// By the clock of the build folder's file system. The step may have missed any later save.
    pub time_ns: i64,
}

/// Where the outputs of an edge that is done came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// They were there already, or the edge is phony.
    Disk,
    /// Its command ran, here or on the farm.
    Run,
    /// It ran here only because its outputs were missing, so they are likely to be as they were.
    Remade,
    /// The farm had an earlier result.
    Reuse,
}

/// How far a step is from the end of the build, by the longest path.
#[derive(Clone, Copy, Default)]
pub struct Distance {
    /// How many steps follow it. Ninja starts first those for which this is greatest.
    pub steps: u32,
    /// How long those took when they last ran.
    pub time: Duration,
}

#[derive(Default)]
struct Node {
    state: State,
    /// What its compiler named when it last ran. `None` if that should be known and is not.
    deps: Option<Vec<PathId>>,
    /// The waiting edges that have got as far as one of its outputs.
    waiters: Vec<EdgeId>,
    distance: Distance,
    /// About how long it takes, if it may have to run.
    cost: Duration,
}

pub struct Plan {
    /// One for each edge of the build file.
    nodes: Vec<Node>,
    files: Files,
    /// The waiting edges that may be able to go on.
    woken: Vec<EdgeId>,
    /// How many steps have run or are expected to.
    expected_count: usize,
    missing_cost: (Duration, Duration),
    /// A dry run makes no dyndep file, and so has to do without those that are missing.
    is_dry_run: bool,
}

impl Plan {
    /// Scans all that the targets need. It fails if they have a cycle or lack a source.
    pub fn new(
        project: &mut Project,
        logs: &mut Logs,
        targets: &[PathId],
        is_dry_run: bool,
    ) -> Result<Self> {
        let nodes = project.manifest.edge_ids().map(|_| Node::default()).collect();
        let mut plan = Self {
            nodes,
            files: Files::default(),
            woken: Vec::new(),
            expected_count: 0,
            missing_cost: Default::default(),
            is_dry_run,
        };
        for &target in targets {
            plan.require_source(project, target, None)?;
        }
        plan.scan(project, logs, targets.into())?;
        Ok(plan)
    }

    pub fn state(&self, id: EdgeId) -> State {
        self.nodes[id.index()].state
    }

    /// Every step that the targets need, with its state.
    pub fn steps<'a>(&self, project: &'a Project) -> impl Iterator<Item = (Step<'a>, State)> {
        project.steps().map(|it| (it, self.state(it.id))).filter(|it| it.1 != State::Unseen)
    }

    pub fn expected_count(&self) -> usize {
        self.expected_count
    }

    /// What the scan found of steps whose outputs are missing, as after a cleaning: their total cost, and
    /// the greatest.
    pub fn missing_cost(&self) -> (Duration, Duration) {
        self.missing_cost
    }

    pub fn distance(&self, id: EdgeId) -> Distance {
        self.nodes[id.index()].distance
    }

    /// About how long a stale step takes.
    pub fn cost(&self, id: EdgeId) -> Duration {
        self.nodes[id.index()].cost
    }

    /// What a step's compiler named when it last ran.
    pub fn deps(&self, id: EdgeId) -> &[PathId] {
        self.nodes[id.index()].deps.as_deref().unwrap_or_default()
    }

    /// A file's time when the scan read it, or zero if it was missing.
    pub fn scanned_ns(&mut self, project: &Project, path: PathId) -> i64 {
        self.files.get(project, path).time_ns
    }

    /// Whether this build has changed the output of an edge that is done.
    pub fn has_changed(&mut self, project: &Project, path: PathId) -> bool {
        self.files.get(project, path).is_changed
    }

    /// Whether the farm had results for all the stale steps that make this one's inputs. It then
    /// very likely has one for this step too.
    pub fn follows_only_reuse(&self, project: &Project, id: EdgeId) -> bool {
        let follows = |origin| project.before(id).any(|it| self.state(it) == State::Done(origin));
        follows(Origin::Reuse) && !follows(Origin::Run)
    }

    /// Whether this build has run a step that makes one of this one's explicit inputs.
    pub fn follows_a_run(&self, project: &Project, id: EdgeId) -> bool {
        let inputs = project.manifest.edge(id).explicit_inputs().iter();
        let mut makers = inputs.filter_map(|&it| project.manifest.producer(it));
        makers.any(|it| self.state(it) == State::Done(Origin::Run))
    }

    /// Gives a step that has become [`State::Ready`], and why it is stale.
    pub fn next_ready(
        &mut self,
        project: &mut Project,
        logs: &mut Logs,
    ) -> Result<Option<(EdgeId, Stale)>> {
        while let Some(id) = self.woken.pop() {
            let State::Waiting { next_input, is_expected } = self.state(id) else {
                unreachable!("an edge waits in one place at a time");
            };
            // A dyndep file may have given a maker to an input that the edge had already passed.
            let unmade = self
                .first_unmade(project, id, next_input)
                .or_else(|| self.first_unmade(project, id, 0));
            if let Some((next_input, path, maker)) = unmade {
                self.nodes[id.index()].state = State::Waiting { next_input, is_expected };
                self.nodes[maker.index()].waiters.push(id);
                if self.state(maker) == State::Unseen {
                    self.scan(project, logs, vec![path])?;
                }
                continue;
            }
            let stale = self.judge(project, logs, id).filter(|_| project.step(id).is_some());
            self.expected_count += usize::from(stale.is_some());
            self.expected_count -= usize::from(is_expected);
            match stale {
                Some(stale) => {
                    self.nodes[id.index()].state = State::Ready;
                    return Ok(Some((id, stale)));
                }
                None => self.finish(project, logs, id, Origin::Disk)?,
            }
        }
        Ok(None)
    }

    /// Moves a stale step between the states in which it has not succeeded.
    pub fn set_state(&mut self, id: EdgeId, to: State) {
        use State::{Failed, Here, OnFarm, Ready};
        let from = std::mem::replace(&mut self.nodes[id.index()].state, to);
        assert!(
            matches!(
                (from, to),
                (Ready, Here(_) | OnFarm(_)) | (OnFarm(_), Ready | Failed) | (Here(_), Failed)
            ),
            "a step cannot go from {from:?} to {to:?}"
        );
    }

    /// Notes a step's success. `untouched` are those of its outputs that `restat` found unchanged.
    pub fn succeed(
        &mut self,
        project: &mut Project,
        logs: &mut Logs,
        (id, origin): (EdgeId, Origin),
        untouched: &[PathId],
    ) -> Result<()> {
        assert!(matches!(self.state(id), State::Here(_) | State::OnFarm(_)));
        for &output in untouched {
            self.files.get(project, output).is_changed = false;
        }
        self.finish(project, logs, id, origin)
    }

    /// Call this once nothing runs and nothing has failed. An edge can then still wait only if a
    /// dyndep file has closed a cycle.
    pub fn check_all_done(&self, project: &Project) -> Result<()> {
        let manifest = &project.manifest;
        let waiting =
            manifest.edge_ids().filter(|&it| matches!(self.state(it), State::Waiting { .. }));
        let outputs = Vec::from_iter(waiting.map(|it| manifest.edge(it).outputs()[0]));
        let Some(&first) = outputs.first() else { return Ok(()) };
        manifest.order(&outputs)?;
        Err(Error::Refused(format!("'{}' waits for a dependency cycle", manifest.path(first))))
    }

    fn finish(
        &mut self,
        project: &mut Project,
        logs: &mut Logs,
        id: EdgeId,
        origin: Origin,
    ) -> Result<()> {
        let node = &mut self.nodes[id.index()];
        node.state = State::Done(origin);
        self.woken.append(&mut node.waiters);
        for output in project.manifest.edge(id).outputs().to_vec() {
            let users = project.manifest.dyndep_users(output).iter().copied();
            let users = Vec::from_iter(users.filter(|&it| self.state(it) != State::Unseen));
            if !users.is_empty() {
                self.load_dyndep(project, output)?;
                let inputs = users.iter().flat_map(|&it| project.manifest.edge(it).inputs());
                let inputs = inputs.copied().collect();
                self.scan(project, logs, inputs)?;
            }
        }
        Ok(())
    }

    fn load_dyndep(&self, project: &mut Project, file: PathId) -> Result<()> {
        if self.is_dry_run && project.modified_ns(project.manifest.path(file)).is_none() {
            return Ok(());
        }
        project.apply_dyndep(file)
    }

    /// An edge's inputs of every kind, from the one at this index on.
    fn inputs<'a>(
        &'a self,
        project: &'a Project,
        id: EdgeId,
        from: usize,
    ) -> impl Iterator<Item = PathId> + 'a {
        // Unlike `skip`, slicing takes no longer for a link with thousands of inputs.
        let declared = project.manifest.edge(id).inputs();
        let deps = self.deps(id).get(from.saturating_sub(declared.len())..);
        [declared.get(from..), deps].into_iter().flatten().flatten().copied()
    }

    /// The index of the first input whose maker is not done, that input, and its maker.
    fn first_unmade(
        &self,
        project: &Project,
        id: EdgeId,
        from: usize,
    ) -> Option<(usize, PathId, EdgeId)> {
        (from..).zip(self.inputs(project, id, from)).find_map(|(index, path)| {
            let maker = project.manifest.producer(path)?;
            (!matches!(self.state(maker), State::Done(_))).then_some((index, path, maker))
        })
    }
}
