//! Transfers the shard's leadership to another replica, if this node is slow or starved of processor
//! time, or leads more shards than that replica's does.

mod starvation;

use std::time::Duration;

use kiln_ledger::Ledger;
use kiln_protocol::Liveness;
use kiln_scheduler::Scheduler;
use kiln_types::{NodeInfo, NodeRef, ShardId};
use tokio::time::Instant;

use self::starvation::{Starvation, much_better_off};
use super::{LeaderIo, Sessions};

const CONSIDER_EVERY: Duration = Duration::from_millis(250);
/// Every node must reconnect after a transfer, so one that failed is not tried again in a hurry.
const RETRY_AFTER: Duration = Duration::from_secs(10);
/// Slowness must last for this long, and longer where more nodes would have to reconnect.
const LEAST_SLOW_SPAN: Duration = Duration::from_secs(1);
const SLOW_SPAN_PER_NODE: Duration = Duration::from_millis(3);
/// A user's tasks can make any node look slow. So that this cannot keep a shard changing hands, a
/// leader that took over from another stays for this long, however slow its tasks look.
const LEAST_TENURE: Duration = Duration::from_secs(60);
/// Overloaded nodes take turns at being starved. So during that tenure, starvation must last this long.
const SUCCESSORS_STARVED_SPAN: Duration = Duration::from_secs(10);
/// A transfer waits while some node is overdue, but only for as long as it takes to suspect that node.
/// To a starved leader, some node may always look overdue.
const MAX_POSTPONEMENT: Duration = Duration::from_millis(1_750);
/// Leaders are rebalanced only once no shard's leader has changed for this long.
const SETTLE: Duration = Duration::from_secs(10);
/// Each shard waits this much longer than the one before it, so that it sees that one's move first.
const STAGGER: Duration = Duration::from_secs(1);

pub(super) struct Transfer {
    consider_at: Instant,
    /// The leader of each shard, and when any of those last changed.
    leaders: Vec<Option<kiln_protocol::LeaderRef>>,
    leaders_changed_at: Instant,
    slow_since: Option<Instant>,
    /// Since when this leader has been slow or starved, with another replica to take over.
    unfit_since: Option<Instant>,
    least_tenure_ends: Instant,
    starvation: Starvation,
}

impl Transfer {
    pub(super) fn new(has_predecessor: bool, now: Instant) -> Self {
        Self {
            consider_at: now,
            leaders: Vec::new(),
            leaders_changed_at: now,
            slow_since: None,
            unfit_since: None,
            least_tenure_ends: if has_predecessor { now + LEAST_TENURE } else { now },
            starvation: Starvation::default(),
        }
    }

    pub(super) fn on_measured(&mut self, began: Instant, better_off: Vec<NodeRef>) {
        self.starvation.record(began, better_off);
    }

    pub(super) fn tick(
        &mut self,
        io: &LeaderIo,
        ledger: &Ledger,
        scheduler: &Scheduler,
        sessions: &Sessions,
        now: Instant,
    ) {
        if now < self.consider_at {
            return;
        }
        self.consider_at = now + CONSIDER_EVERY;
        let leading = self.leading_nodes(io, ledger, now);
        let Some(&me) = leading.iter().find(|it| it.node.id == io.leadership.node()) else {
            return;
        };
        let is_slow = scheduler.is_slow(me.node.id) && now >= self.least_tenure_ends;
        self.slow_since = is_slow.then(|| self.slow_since.unwrap_or(now));
        let slow_span = LEAST_SLOW_SPAN.max(SLOW_SPAN_PER_NODE * sessions.node_count() as u32);
        let stays_slow = self.slow_since.is_some_and(|since| since + slow_span <= now);
        let is_settled = now > self.leaders_changed_at + SETTLE + STAGGER * io.shard.0.into();

        // A node that has just restarted may be in a crash loop, and as leader it would not
        // quarantine itself.
        let targets = io.leadership.transfer_targets().into_iter();
        let targets = targets.filter(|&node| scheduler.is_dependable(node, now.into_std()));
        let targets =
            Vec::from_iter(targets.filter_map(|it| Some(&ledger.roster().member(it)?.info)));
        let better_off = self.starvation.better_off_for(match now < self.least_tenure_ends {
            true => slow_span.max(SUCCESSORS_STARVED_SPAN),
            false => slow_span,
        });
        let is_starved = targets.iter().any(|it| better_off.contains(&it.node));
        let fit = targets.iter().filter(|it| !is_starved || better_off.contains(&it.node));
        let Some(target) = fit.min_by_key(|it| (crowding(it, me, &leading), it.node.id)) else {
            return;
        };
        let evens_out = is_settled && crowding(target, me, &leading) < crowding(me, me, &leading);
        let is_unfit = is_starved || stays_slow;
        self.unfit_since = is_unfit.then(|| self.unfit_since.unwrap_or(now));
        let cannot_wait = self.unfit_since.is_some_and(|since| since + MAX_POSTPONEMENT < now);
        // A new leader would wait for a silent node all over again, and so restart its tasks late.
        if cannot_wait || (is_unfit || evens_out) && !sessions.is_any_node_overdue(now) {
            tracing::info!(shard = %io.shard, is_starved, is_slow, "transferring the leadership");
            self.consider_at = now + RETRY_AFTER;
            self.unfit_since = None;
            self.transfer_unless_starved(io, me.node, target.node);
        } else {
            self.starvation.measure(
                io,
                ledger,
                me.node,
                targets.iter().map(|it| it.node).collect(),
            );
        }
    }

    /// Lists each shard's leading node, so that a node which leads two shards is listed twice.
    fn leading_nodes<'a>(
        &mut self,
        io: &LeaderIo,
        ledger: &'a Ledger,
        now: Instant,
    ) -> Vec<&'a NodeInfo> {
        let shards = ShardId::all(io.leaders.shard_count());
        let leaders = Vec::from_iter(shards.map(|shard| *io.leaders.watch(shard).borrow()));
        if leaders != self.leaders {
            self.leaders = leaders;
            self.leaders_changed_at = now;
        }
        let addresses = Vec::from_iter(self.leaders.iter().flatten().map(|it| it.address));
        let members = ledger.roster().members();
        let members =
            Vec::from_iter(members.filter(|it| addresses.contains(&it.info.node.address)));
        // A dead node's successor may have taken over its address.
        let node_at = |address| {
            let there = members.iter().filter(|it| it.info.node.address == address);
            there.max_by_key(|it| {
                (it.info.node.id == io.leadership.node(), it.liveness == Liveness::Up)
            })
        };
        addresses.iter().filter_map(|&it| Some(&node_at(it)?.info)).collect()
    }

    /// The target is measured first. Otherwise a shard that had left a starved node would be sent back
    /// to it, to even things out.
    fn transfer_unless_starved(&mut self, io: &LeaderIo, me: NodeRef, target: NodeRef) {
        self.starvation.forget();
        let (leadership, network) = (io.leadership.clone(), io.leaders.network().clone());
        tokio::spawn(async move {
            if much_better_off(&network, target, vec![me]).await.is_empty() {
                leadership.transfer_to(&[target.id]).await;
            }
        });
    }
}

/// Counts the *other* shards that are led on `host`'s machine, and on `host` itself. `leading` has
/// the leader of each shard, and `me` leads this one. Moving to a host with lower counts always
/// improves the balance.
fn crowding(host: &NodeInfo, me: &NodeInfo, leading: &[&NodeInfo]) -> (usize, usize) {
    let others = |is_near: &dyn Fn(&NodeInfo) -> bool| {
        leading.iter().filter(|it| is_near(it)).count() - usize::from(is_near(me))
    };
    (others(&|it| it.machine == host.machine), others(&|it| it.node.id == host.node.id))
}
