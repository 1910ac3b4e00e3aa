//! Matches waiting tasks with nodes that have room.
//!
//! A task is bound to a node as late as possible. `shares` picks whose turn it is, first by user and
//! then by job. `farm` picks a node that has room for that job's next task. `queue` may then give
//! that node another of the job's tasks, if the node already has that task's inputs.
//!
//! A task that no node has room for keeps waiting here. So does a task that can afford to wait for
//! the node that has its inputs (`shares/delay`).

use std::{
    cmp::Reverse,
    collections::{BTreeSet, BinaryHeap},
    sync::Arc,
    time::{Duration, Instant},
};

use kiln_protocol::session::{Ask, FairShareRank};
use kiln_types::{NodeRef, TaskId};

use crate::{
    Farm, Needs, Policy, Shares,
    asks::{Asks, Claim, Purpose},
    farm::Reservation,
};

/// A node that is taken for slow may be healthy. So tasks wait beside its free slots for at most
/// this long in each [`SLOW_NODE_PERIOD`]. For the rest of the period it takes what no other has room for.
const MAX_WAIT_BESIDE_SLOW_NODE: Duration = Duration::from_secs(4);
const SLOW_NODE_PERIOD: Duration = Duration::from_secs(30);

/// One shard's waiting tasks, and the nodes that could take them.
pub(crate) struct Placement {
    /// The nodes.
    pub(crate) farm: Farm,
    /// The waiting tasks, and each user's and job's use of slots.
    pub(crate) shares: Shares,
    /// The tasks that have been given a node, which has yet to promise them a place.
    pub(crate) asks: Asks,
    slow_node_wait: SlowNodeWait,
}

impl Placement {
    /// `salt` breaks ties between nodes, so that shards that differ in it seldom pick the same one.
    /// The farm `is_shared` if there are other shards.
    pub(crate) fn new(policy: Arc<Policy>, salt: u64, is_shared: bool) -> Self {
        Self {
            farm: Farm::new(salt, is_shared),
            asks: Asks::default(),
            shares: Shares::new(policy),
            slow_node_wait: SlowNodeWait::default(),
        }
    }

    /// Places up to `limit` tasks. Each holds room on its node until [`Farm::release_reservation`], and counts
    /// towards its user's share until [`Shares::release`]. Those whose node must first be asked go to
    /// [`Self::asks`], and are not returned.
    pub(crate) fn place(&mut self, limit: usize, now: Instant) -> Vec<(TaskId, NodeRef)> {
        let mut placed = Vec::new();
        self.slow_node_wait.count_until(now);
        self.farm.take_freed(now).for_each(|(node, count)| self.shares.wake(node, count));
        if self.shares.waiting() == 0 {
            return placed;
        }
        self.shares.refresh(self.farm.slots());
        let mut turns: BinaryHeap<_> = self.shares.turns().map(Reverse).collect();
        let mut round = PlacementRound::default();
        while placed.len() < limit
            && let Some(Reverse(turn)) = turns.pop()
        {
            match self.choose(&turn.user, &mut round, now) {
                Choice::Start(task, rank, reservation) => {
                    placed.extend(self.start(task, rank, reservation, now))
                }
                Choice::Delay(task) => self.shares.delay(task),
                Choice::LookFurther => {
                    self.shares.move_window(&turn.user);
                    continue;
                }
                Choice::Wait => continue,
            }
            turns.extend(self.shares.turn(&turn.user).map(Reverse));
        }
        if round.unmet.iter().any(|(needs, ..)| self.farm.has_idle_slow_node_for(needs)) {
            self.slow_node_wait.waiting_since = Some(now);
        }
        placed
    }

    /// Takes a task out of the queue. Returns it, if it can be assigned at once.
    fn start(
        &mut self,
        task: TaskId,
        rank: FairShareRank,
        Reservation { node, to_ask }: Reservation,
        now: Instant,
    ) -> Option<(TaskId, NodeRef)> {
        self.shares.claim_siblings(task, node.id, &self.farm);
        let (waiting, position) = self.shares.start(task, node.id, &self.farm, now)?;
        let cores = self.farm.slots_for(node.id, waiting.cores);
        self.farm.hold_extra_cores(node.id, task, cores - 1);
        let Some(place) = to_ask else { return Some((task, node)) };
        let purpose = Purpose::Start(Box::new(waiting), position);
        self.asks.add(Claim { node, purpose }, Ask { task, rank, cores, place });
        None
    }

    /// Finds the first of a user's tasks that can be started or should be delayed.
    fn choose(&mut self, user: &str, round: &mut PlacementRound, now: Instant) -> Choice {
        let Self { farm, shares, slow_node_wait, .. } = self;
        let has_waited_enough = slow_node_wait.total >= MAX_WAIT_BESIDE_SLOW_NODE;
        let mut may_find_node = farm.has_room();
        let (mut backlog, mut last_job) = (round.passed_over, None);
        for (waiting, share_rank) in shares.candidates(user, now) {
            if farm.has_room() && farm.is_full_near(waiting) && shares.can_delay(waiting, now) {
                return Choice::Delay(waiting.task);
            }
            if last_job.replace(waiting.task.job) != Some(waiting.task.job) {
                backlog += shares.waiting_in(waiting) as u64;
            }
            // If the backlog up to and including this job exceeds the farm's slots, the job will
            // take several rounds anyway, and one task on a slow node will not delay it.
            let tolerates_slow_node = backlog > farm.slots();
            let key = (waiting.needs.clone(), share_rank.entitled, tolerates_slow_node);
            if !round.unmet.contains(&key) {
                let mut room = farm.reserve(waiting, &share_rank, tolerates_slow_node);
                if room.is_none() && has_waited_enough && !tolerates_slow_node {
                    room = farm.reserve(waiting, &share_rank, true);
                }
                if let Some(room) = room {
                    return Choice::Start(shares.task_for(waiting, room.node.id), share_rank, room);
                }
                round.unmet.insert(key);
            }
            // If no node has room, only preemption can help, and later tasks rank no better than the
            // first. But that one may also have failed only because no node suits it.
            if !may_find_node {
                may_find_node = round.has_victim_for(farm, &share_rank);
                if !may_find_node {
                    break;
                }
            }
        }
        round.passed_over = backlog;
        if may_find_node { Choice::LookFurther } else { Choice::Wait }
    }
}

/// How long tasks have waited in the current period, for want of a node, beside a slow one that could
/// have run them at once.
#[derive(Default)]
struct SlowNodeWait {
    /// A period begins with the first such wait after the last period.
    period_began: Option<Instant>,
    total: Duration,
    /// When the last call to [`Placement::place`] was, if it left tasks waiting in that way.
    waiting_since: Option<Instant>,
}

impl SlowNodeWait {
    fn count_until(&mut self, now: Instant) {
        if self.period_began.take_if(|began| now >= *began + SLOW_NODE_PERIOD).is_some() {
            self.total = Duration::ZERO;
        }
        if let Some(since) = self.waiting_since.take() {
            self.period_began.get_or_insert(since);
            self.total += now.saturating_duration_since(since);
        }
    }
}

enum Choice {
    /// Room is held for the task, which would have this rank.
    Start(TaskId, FairShareRank, Reservation),
    /// The task is to wait for a node that it is near.
    Delay(TaskId),
    /// None of the user's candidates can be placed, but another of their tasks might be.
    LookFurther,
    /// No node has room, and the user may not preempt.
    Wait,
}

/// What one call to [`Placement::place`] has found so far.
#[derive(Default)]
struct PlacementRound {
    /// The needs that no node could meet, each with whether the task could preempt and could use a
    /// slow node.
    unmet: BTreeSet<(Needs, bool, bool)>,
    /// How many tasks are still waiting among the users who have been passed over.
    passed_over: u64,
    has_run_out_of_victims: bool,
}

impl PlacementRound {
    /// Users come in order of rank, so once one finds no victim, the nodes need not be searched again.
    fn has_victim_for(&mut self, farm: &Farm, share_rank: &FairShareRank) -> bool {
        if !share_rank.entitled || self.has_run_out_of_victims {
            return false;
        }
        self.has_run_out_of_victims = !farm.has_victim_for(share_rank);
        !self.has_run_out_of_victims
    }
}
