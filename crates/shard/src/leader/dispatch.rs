//! Takes waiting tasks through placement and the ledger to the nodes that run them.

use std::{collections::HashSet, sync::Arc};

use kiln_ledger::{Command, Near, Spawn, State as TaskState, Submission};
use kiln_placement::{Needs, Placement, Policy, Waiting};
use kiln_protocol::session::{Order, Start};
use kiln_types::{AttemptId, JobId, NodeRef, ShardId, Spec, TaskId};

use super::{Leader, Then};
use crate::state::State;

/// The most assignments in one entry of the log.
const ASSIGN_BATCH: usize = 2_000;
/// A node that holds less of a task's inputs than this is not worth preferring.
const NEAR_BYTES: u64 = 128 << 10;
/// A job with more waiting parents than this goes depth first, so that they stop piling up.
const MANY_PARENTS: u64 = 2_000;
/// A task that has lost an attempt has waited its turn once already.
const RESTART_TIER: i64 = i64::MIN;

pub(super) struct Dispatch {
    pub(super) placement: Placement,
    /// Tasks whose assignment is proposed and not yet committed.
    assigning: HashSet<TaskId>,
}

impl Dispatch {
    pub(super) fn new(policy: Arc<Policy>, shard: ShardId) -> Self {
        let salt = u64::from(shard.0).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        Self { placement: Placement::new(policy, salt), assigning: HashSet::new() }
    }

    fn enqueue(&mut self, task: TaskId, user: &Arc<str>, spec: &Spec, near: &[Near], tier: i64) {
        if self.assigning.contains(&task) {
            return;
        }
        let (labels, memory_bytes) =
            (spec.options.labels.clone(), spec.options.limits.memory_bytes);
        let near = near.iter().filter(|near| near.bytes >= NEAR_BYTES).map(|near| near.node);
        self.placement.shares.enqueue(Waiting {
            task,
            user: user.clone(),
            needs: Needs { labels, memory_bytes },
            near: near.collect(),
            tier,
        });
    }
}

impl Leader {
    /// Picks up the tasks that the last leader left waiting or running.
    pub(super) fn adopt_tasks(&mut self, state: &State) {
        let jobs = state.ledger.jobs_from(JobId([0; 16]));
        for (_, job) in jobs.filter(|(_, job)| job.outcome().is_none()) {
            for (&id, task) in &job.tasks {
                self.on_ready(state, id);
                for live in task.live().iter().filter(|_| !task.has_children()) {
                    self.dispatch.placement.shares.charge(&job.user, id, live.node.id);
                }
            }
        }
    }

    /// Queues the task, if the ledger says that it waits.
    pub(super) fn on_ready(&mut self, state: &State, id: TaskId) {
        let (Some(job), Some(task)) = (state.ledger.job(id.job), state.ledger.task(id)) else {
            return;
        };
        if task.state != TaskState::Waiting {
            return;
        }
        let tier = match task.attempts {
            // Later stages lie on longer chains, so they go first.
            0 if job.counts.parents <= MANY_PARENTS => -i64::from(task.stage),
            0 => -(i64::from(task.depth) << 32),
            _ => RESTART_TIER,
        };
        self.dispatch.enqueue(id, &job.user, &task.spec, &task.near, tier);
    }

    /// With nothing else waiting, a child is queued as its spawn is *proposed*, so that the spawn
    /// and the assignment share one commit. If the spawn is refused, the assignment does nothing.
    pub(super) fn expect_child(&mut self, state: &State, parent: AttemptId, spawn: &Spawn) {
        let Some(job) = state.ledger.job(parent.task.job) else { return };
        if self.dispatch.placement.shares.waiting() == 0
            && state.ledger.task(spawn.child).is_none()
            && state.ledger.roster().check_eligible(&spawn.spec.options).is_ok()
        {
            self.dispatch.enqueue(spawn.child, &job.user, &spawn.spec, &spawn.near, 0);
        }
    }

    /// The same for a job's root.
    pub(super) fn expect_root(&mut self, state: &State, job: &Submission) {
        if state.ledger.job(job.job).is_none()
            && state.ledger.roster().check_eligible(&job.spec.options).is_ok()
        {
            self.dispatch.enqueue(job.job.root(), &job.user, &job.spec, &[], 0);
        }
    }

    /// Proposes an assignment for every waiting task that has somewhere to go.
    pub(super) fn assign(&mut self) {
        loop {
            let placed = self.dispatch.placement.place(ASSIGN_BATCH);
            if placed.is_empty() {
                return;
            }
            self.dispatch.assigning.extend(placed.iter().map(|&(task, _)| task));
            let commands = placed.iter().map(|&(task, node)| Command::Assign { task, node });
            self.propose(commands.collect(), Then::Assigned(placed));
        }
    }

    pub(super) fn on_assigned(&mut self, state: &State, placed: Vec<(TaskId, NodeRef)>) {
        for (id, node) in placed {
            self.dispatch.assigning.remove(&id);
            self.dispatch.placement.farm.settle(node.id);
            let live = state.ledger.task(id).map_or(&[][..], |task| task.live());
            if !live.iter().any(|live| live.node == node) {
                self.dispatch.placement.shares.release(id, node.id);
                self.on_ready(state, id);
            }
        }
    }

    /// Tells a node to run an attempt. If the order is lost, the node's next hello shows that, or
    /// its silence does.
    pub(super) fn start(&mut self, state: &State, attempt: AttemptId, node: NodeRef) {
        let id = attempt.task;
        let (Some(job), Some(task)) = (state.ledger.job(id.job), state.ledger.task(id)) else {
            return;
        };
        let start = Start {
            attempt,
            spec: task.spec.clone(),
            disowned: task.disowned().to_vec(),
            standing: self.dispatch.placement.shares.standing(&job.user, id.job),
        };
        self.order(node.id, Order::Start(start));
        self.dispatch.placement.farm.sent(node.id);
    }
}
