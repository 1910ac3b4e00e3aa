//! Takes waiting tasks through placement and the ledger to the nodes that run them.

use std::{collections::HashSet, sync::Arc, time::Duration};

use kiln_ledger::{Command, Near, Spawn, State as TaskState, Submission};
use kiln_placement::{Length, Needs, Placement, Policy, Run, Waiting};
use kiln_protocol::session::{Order, Start};
use kiln_types::{AttemptId, NodeId, NodeRef, Phase, ShardId, Spec, TaskId};

use tokio::time::Instant;

use super::{Leader, Then, reuse::Reuse, stragglers::Stragglers};
use crate::state::State;

/// The most assignments in one entry of the log.
const ASSIGN_BATCH: usize = 2_000;
/// A node that holds less of a task's inputs than this is not worth preferring.
const NEAR_BYTES: u64 = 128 << 10;
/// A job with more waiting parents than this goes depth first, so that they stop piling up.
const MANY_PARENTS: u64 = 2_000;
/// Bounds how often every node is told that a backlog has begun or ended.
const BACKLOG_LINGERS: Duration = Duration::from_secs(2);
/// A task that has lost an attempt has waited its turn once already.
const RESTART_TIER: i64 = i64::MIN;

/// A waiting task is in one place at a time: `reuse`, then `placement`, then `assigning`.
pub(super) struct Dispatch {
    pub(super) reuse: Reuse,
    pub(super) placement: Placement,
    /// Tasks whose assignment is proposed and not yet committed.
    assigning: HashSet<TaskId>,
    pub(super) stragglers: Stragglers,
    /// When tasks were last left with nowhere to go, if nodes have been told so.
    pub(super) backlog_seen: Option<Instant>,
}

impl Dispatch {
    pub(super) fn new(policy: Arc<Policy>, shard: ShardId) -> Self {
        let salt = u64::from(shard.0).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let (reuse, assigning, stragglers) = Default::default();
        Self {
            reuse,
            placement: Placement::new(policy, salt),
            assigning,
            stragglers,
            backlog_seen: None,
        }
    }

    pub(super) fn knows(&self, task: TaskId) -> bool {
        self.reuse.is_seeking(task)
            || self.placement.shares.is_waiting(task)
            || self.assigning.contains(&task)
    }

    fn enqueue(&mut self, mut waiting: Waiting, spec: &Spec, may_reuse: bool) {
        let last_reader = self.placement.recall(&mut waiting, spec);
        // A restarted task's last reader may be the node that lost it.
        waiting.near.splice(..0, last_reader.filter(|_| waiting.tier != RESTART_TIER));
        match self.knows(waiting.task) {
            true => {}
            false if may_reuse && spec.options.cache => self.reuse.seek(spec.reuse_key(), waiting),
            false => self.placement.shares.enqueue(waiting),
        }
    }

    /// The task has ended.
    pub(super) fn forget(&mut self, task: TaskId) {
        self.reuse.forget(task);
        self.placement.shares.withdraw(task);
        if task.is_root() {
            self.stragglers.forget_job(task.job);
        }
    }

    /// The attempt is over, or is a parent that mostly waits.
    pub(super) fn untrack(&mut self, attempt: AttemptId, node: NodeRef) {
        self.placement.shares.release(attempt.task, node.id);
        self.stragglers.forget(attempt);
    }
}

pub(super) fn needs(spec: &Spec) -> Needs {
    Needs { labels: spec.options.labels.clone(), memory_bytes: spec.options.limits.memory_bytes }
}

fn waiting(task: TaskId, user: &Arc<str>, spec: &Spec, near: &[Near], tier: i64) -> Waiting {
    let near = near.iter().filter(|near| near.bytes >= NEAR_BYTES).map(|near| near.node);
    let length = Length::default();
    Waiting { task, user: user.clone(), needs: needs(spec), near: near.collect(), tier, length }
}

impl Leader {
    /// Picks up the tasks that the last leader left waiting or running.
    pub(super) fn adopt_tasks(&mut self, state: &State) {
        for job in state.ledger.unfinished_jobs() {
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
        if task.has_open_children() {
            self.parents.note_waiting(id);
        }
        let waiting = waiting(id, &job.user, &task.spec, &task.near, tier);
        self.dispatch.enqueue(waiting, &task.spec, job.reuse && task.attempts == 0);
    }

    /// With nothing else waiting, a child is queued as its spawn is *proposed*, so that the spawn
    /// and the assignment share one commit. If the spawn is refused, the assignment does nothing.
    pub(super) fn expect_child(&mut self, state: &State, parent: AttemptId, spawn: &Spawn) {
        let Some(job) = state.ledger.job(parent.task.job) else { return };
        if self.dispatch.placement.shares.waiting() == 0
            && job.counts.parents <= MANY_PARENTS
            && state.ledger.task(spawn.child).is_none()
            && state.ledger.roster().check_eligible(&spawn.spec.options).is_ok()
        {
            let waiting = waiting(spawn.child, &job.user, &spawn.spec, &spawn.near, 0);
            self.dispatch.enqueue(waiting, &spawn.spec, job.reuse);
        }
    }

    /// The same for a job's root.
    pub(super) fn expect_root(&mut self, state: &State, job: &Submission) {
        if !state.ledger.has_job(job.job) && state.ledger.check_submission(job).is_ok() {
            let waiting = waiting(job.job.root(), &job.user, &job.spec, &[], 0);
            self.dispatch.enqueue(waiting, &job.spec, job.reuse);
        }
    }

    /// Takes back an expectation that the ledger has not met.
    pub(super) fn forget_if_refused(&mut self, state: &State, task: TaskId) {
        if state.ledger.task(task).is_none() {
            self.dispatch.forget(task);
        }
    }

    /// Proposes an assignment for every waiting task that has somewhere to go.
    pub(super) fn assign(&mut self) {
        loop {
            let placed = self.dispatch.placement.place(ASSIGN_BATCH);
            if placed.is_empty() {
                return self.announce_backlog();
            }
            self.propose_assignments(placed);
        }
    }

    pub(super) fn propose_assignments(&mut self, placed: Vec<(TaskId, NodeRef)>) {
        self.dispatch.assigning.extend(placed.iter().map(|&(task, _)| task));
        let commands = placed.iter().map(|&(task, node)| Command::Assign { task, node });
        self.propose(commands.collect(), Then::Assigned(placed));
    }

    /// Nodes report each free slot at once only to the shards that are waiting for one.
    fn announce_backlog(&mut self) {
        let (now, before) = (Instant::now(), self.dispatch.backlog_seen);
        let after = match self.dispatch.placement.shares.waiting() {
            0 => before.filter(|&seen| now < seen + BACKLOG_LINGERS),
            _ => Some(now),
        };
        self.dispatch.backlog_seen = after;
        if before.is_some() != after.is_some() {
            let nodes: Vec<_> = self.contacts.keys().copied().collect();
            nodes.into_iter().for_each(|node| self.order(node, Order::Backlog(after.is_some())));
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
        let expected = self.dispatch.placement.history.recall(&task.spec).1.expected();
        let start = Start {
            expected,
            attempt,
            spec: task.spec.clone(),
            disowned: task.disowned().to_vec(),
            misses: task.misses,
            has_open_children: task.has_open_children(),
            standing: self.dispatch.placement.shares.standing(&job.user, id.job),
        };
        self.order(node.id, Order::Start(start));
        self.dispatch.placement.farm.sent(node.id);
        if task.live().len() == 1 {
            self.dispatch.stragglers.began(attempt, node.id, expected, Instant::now());
        }
    }

    /// Learns from an attempt whose result has been accepted, for later ones.
    pub(super) fn on_finished(&mut self, state: &State, attempt: AttemptId, node: NodeId) {
        let Some(task) = state.ledger.task(attempt.task) else { return };
        let record = task.history.attempts.iter().find(|it| it.number == attempt.number);
        let Some(computed) = record.map(|it| it.phases[Phase::Computing].into()) else { return };
        self.dispatch.stragglers.finished(attempt, computed, Instant::now());
        Run::new(&task.spec, node, computed).inspect(|&run| self.note_run(run, true));
    }

    /// A parent stops counting towards its user's share when it spawns. Unless it counts again while
    /// it computes, its user looks idle, and nothing can preempt it.
    pub(super) fn charge_parents(&mut self, state: &State, node: NodeId, parents: Vec<AttemptId>) {
        let Some(contact) = self.contacts.get_mut(&node) else { return };
        let shares = &mut self.dispatch.placement.shares;
        let is_live = |attempt: &&AttemptId| state.ledger.is_live(**attempt);
        contact.computing.iter().filter(is_live).for_each(|it| shares.release(it.task, node));
        for AttemptId { task, .. } in parents.iter().filter(is_live) {
            state.ledger.job(task.job).inspect(|job| shares.charge(&job.user, *task, node));
        }
        contact.computing = parents;
    }

    /// Twins take only slots that nothing else wants.
    pub(super) fn twin_stragglers(&mut self, state: &State, now: Instant) {
        if !self.dispatch.placement.farm.has_free_slot() {
            return;
        }
        for (of, first_node) in self.dispatch.stragglers.find(now) {
            let Dispatch { placement, stragglers, .. } = &mut self.dispatch;
            let is_sound = |node| node != first_node && !stragglers.is_slow(node);
            let needs = state.ledger.task(of.task).map(|task| needs(&task.spec));
            if let Some(node) = needs.and_then(|it| placement.farm.reserve_free(&it, is_sound)) {
                tracing::info!(attempt = %of, "giving a straggler a twin");
                stragglers.forget(of);
                self.propose(vec![Command::Twin { of, node }], Then::Twinned(node.id));
            }
        }
    }
}
