//! Keeps work away from nodes that are connected but sick: those that keep restarting, those
//! whose sessions keep sticking, and those that fail one of their own health checks.
//!
//! How tasks fare on a node is never used as evidence, because the tasks' authors control that. A
//! quarantine ends by itself. [`Restriction`] says whether placement may still use such a node when
//! it has no other.

use std::{
    collections::BTreeMap,
    fmt,
    time::{Duration, Instant},
};

use kiln_ledger::{Ledger, Restarts, RosterMember};
use kiln_protocol::session::HealthCheck;
use kiln_types::{AttemptId, NodeId, ShardId};

use crate::{Decision, Farm, Needs, Restriction};

const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// A node that has restarted this many times in a row is in a crash loop.
const CRASH_LOOP_RESTARTS: u32 = 3;
/// A node in a crash loop must stay up for this long before it gets work. The time doubles whenever
/// the loop costs one task yet another attempt. So it outgrows the loop's period long before the
/// ledger would fail that task.
const LEAST_BACKOFF: Duration = Duration::from_secs(10);
/// Once a node has stayed up for this long, its restarts are forgotten.
const STABLE_AFTER: Duration = Duration::from_secs(600);
/// A session that stalls this soon after the last one stuck shows that a new connection is no cure.
const STUCK_AGAIN_WITHIN: Duration = Duration::from_secs(30);
/// How long a node then stays in quarantine.
const STUCK_BACKOFF: Duration = Duration::from_secs(60);

pub(crate) struct Quarantine {
    shard: ShardId,
    /// For each node that has connected in this term, whether it is connected now.
    is_connected: BTreeMap<NodeId, bool>,
    /// The connected nodes that have restarted lately, or that fail a check.
    watched: BTreeMap<NodeId, WatchedNode>,
    /// The nodes that have had a session stick in this term. This outlasts their sessions.
    stuck: BTreeMap<NodeId, StuckNode>,
    reviewed_at: Option<Instant>,
}

/// A session whose data connection has stopped moving.
#[derive(Clone, Copy, Debug)]
pub struct Stall {
    /// Whose session it is.
    pub node: NodeId,
    /// Whether that has lasted for so long that the session is about to be closed.
    pub is_stuck: bool,
}

struct StuckNode {
    last_at: Instant,
    quarantined_until: Instant,
}

struct WatchedNode {
    /// How long the node's process had run at `reported_at`.
    reported_uptime: Duration,
    reported_at: Instant,
    failed_checks: Vec<HealthCheck>,
    reason: Option<QuarantineReason>,
}

/// Why a node is in quarantine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum QuarantineReason {
    /// It keeps restarting, and must stay up for `backoff`. While it `is_barred`, it does not even get
    /// the tasks that no other node could run.
    CrashLoop { restarts: u32, backoff: Duration, is_barred: bool },
    /// It fails this check.
    Failed(HealthCheck),
    /// It keeps its lease, but its results and orders do not get through.
    Stuck,
}

impl Quarantine {
    pub(crate) fn new(shard: ShardId) -> Self {
        let (is_connected, watched, stuck) = Default::default();
        Self { shard, is_connected, watched, stuck, reviewed_at: None }
    }

    pub(crate) fn has_seen(&self, node: NodeId) -> bool {
        self.is_connected.contains_key(&node)
    }

    pub(crate) fn is_connected(&self, node: NodeId) -> bool {
        self.is_connected.get(&node) == Some(&true)
    }

    /// A node that has only just restarted may turn out to be in a crash loop.
    pub(crate) fn has_just_restarted(&self, node: NodeId, now: Instant) -> bool {
        self.watched.get(&node).is_some_and(|watched| watched.uptime(now) < LEAST_BACKOFF)
    }

    pub(crate) fn restarted_within(
        &self,
        span: Duration,
        now: Instant,
    ) -> impl Iterator<Item = NodeId> {
        self.watched.iter().filter(move |(_, it)| it.uptime(now) < span).map(|(&node, _)| node)
    }

    pub(crate) fn reason(&self, node: NodeId) -> Option<QuarantineReason> {
        self.watched.get(&node)?.reason
    }

    pub(crate) fn on_connected(&mut self, node: NodeId, uptime: Duration, now: Instant) {
        self.is_connected.insert(node, true);
        self.watched.insert(node, WatchedNode::new(uptime, now));
    }

    pub(crate) fn on_disconnected(&mut self, node: NodeId) {
        if let Some(is_connected) = self.is_connected.get_mut(&node) {
            *is_connected = false;
        }
    }

    pub(crate) fn on_stall(&mut self, Stall { node, is_stuck }: Stall, now: Instant) {
        let earlier = self.stuck.get_mut(&node);
        if let Some(earlier) = earlier.filter(|it| now < it.last_at + STUCK_AGAIN_WITHIN) {
            earlier.quarantined_until = now + STUCK_BACKOFF;
            self.watch(node, now);
        }
        if is_stuck {
            let first = StuckNode { last_at: now, quarantined_until: now };
            self.stuck.entry(node).or_insert(first).last_at = now;
        }
    }

    pub(crate) fn on_failed_checks(
        &mut self,
        node: NodeId,
        failed: Vec<HealthCheck>,
        now: Instant,
    ) {
        self.watch(node, now).failed_checks = failed;
    }

    fn watch(&mut self, node: NodeId, now: Instant) -> &mut WatchedNode {
        // A node that is not being watched has no recent restarts, so its uptime does not matter.
        self.watched.entry(node).or_insert_with(|| WatchedNode::new(Duration::ZERO, now))
    }

    pub(crate) fn review_all(
        &mut self,
        ledger: &Ledger,
        farm: &mut Farm,
        now: Instant,
        out: &mut Vec<Decision>,
    ) {
        if self.reviewed_at.is_some_and(|at| now < at + REVIEW_EVERY) {
            return;
        }
        self.reviewed_at = Some(now);
        for node in Vec::from_iter(self.watched.keys().copied()) {
            self.review(ledger, farm, node, now, out);
        }
    }

    /// Puts the node into quarantine or takes it out, and stops watching it if all is well.
    pub(crate) fn review(
        &mut self,
        ledger: &Ledger,
        farm: &mut Farm,
        node: NodeId,
        now: Instant,
        out: &mut Vec<Decision>,
    ) {
        let member = ledger.roster().member(node).filter(|_| self.is_connected(node));
        let (Some(mut watched), Some(member)) = (self.watched.remove(&node), member) else {
            return;
        };
        let (shard, name) = (self.shard, &member.info.name);
        let is_stuck = self.stuck.get(&node).is_some_and(|it| now < it.quarantined_until);
        let stuck = is_stuck.then_some(QuarantineReason::Stuck);
        let reason = watched.diagnose(member.restarts, now).or(stuck);
        match (std::mem::replace(&mut watched.reason, reason), reason) {
            (None, Some(reason)) => tracing::warn!(%shard, name, %reason, "a node is sick"),
            (Some(_), None) => tracing::info!(%shard, name, "a node has left quarantine"),
            _ => {}
        }
        farm.restrict(node, reason.map(QuarantineReason::restriction));
        if is_stuck || watched.may_stall_attempts() {
            out.extend(move_attempts_off(ledger, farm, member));
        }
        let has_restarted = member.restarts.count > 0;
        if has_restarted && watched.uptime(now) >= STABLE_AFTER {
            out.push(Decision::ForgetRestarts(member.info.node));
        }
        if has_restarted || reason.is_some() {
            self.watched.insert(node, watched);
        }
    }
}

/// Releases the node's attempts, except those that placement would only send back to it.
fn move_attempts_off(ledger: &Ledger, farm: &Farm, member: &RosterMember) -> Option<Decision> {
    let node = member.info.node;
    let must_move = |attempt: &AttemptId| {
        ledger.task(attempt.task).is_some_and(|task| !farm.allows(node.id, &Needs::of(&task.spec)))
    };
    let attempts = Vec::from_iter(member.attempts.iter().copied().filter(must_move));
    (!attempts.is_empty()).then_some(Decision::Release { node, attempts })
}

impl WatchedNode {
    fn new(reported_uptime: Duration, now: Instant) -> Self {
        Self { reported_uptime, reported_at: now, failed_checks: Vec::new(), reason: None }
    }

    fn uptime(&self, now: Instant) -> Duration {
        self.reported_uptime.saturating_add(now - self.reported_at)
    }

    fn diagnose(&self, restarts: Restarts, now: Instant) -> Option<QuarantineReason> {
        let failed = self.failed_checks.first().copied().map(QuarantineReason::Failed);
        crash_loop(restarts, self.uptime(now)).or(failed)
    }

    /// A node that cannot compile, or cannot get more memory, can still finish what it has begun.
    fn may_stall_attempts(&self) -> bool {
        self.failed_checks
            .iter()
            .any(|&check| !matches!(check, HealthCheck::Compiler | HealthCheck::Memory))
    }
}

fn crash_loop(restarts: Restarts, uptime: Duration) -> Option<QuarantineReason> {
    let doublings = restarts.most_lost_by_a_task.checked_sub(CRASH_LOOP_RESTARTS);
    let factor = 2_u32.saturating_pow(doublings.unwrap_or(0));
    let backoff = LEAST_BACKOFF.saturating_mul(factor).min(STABLE_AFTER);
    // Only some time with no work shows whether the node dies by itself, or a task kills it. So even
    // if it is the only node that could run that task, it must first stay up while idle.
    let is_barred = doublings.is_some() && uptime < LEAST_BACKOFF;
    let reason = QuarantineReason::CrashLoop { restarts: restarts.count, backoff, is_barred };
    (restarts.count >= CRASH_LOOP_RESTARTS && uptime < backoff).then_some(reason)
}

impl QuarantineReason {
    fn restriction(self) -> Restriction {
        match self {
            Self::CrashLoop { is_barred: true, .. } => Restriction::Barred,
            Self::CrashLoop { .. } | Self::Failed(_) | Self::Stuck => Restriction::LastResort,
        }
    }
}

impl fmt::Display for QuarantineReason {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("quarantined, because ")?;
        match self {
            Self::CrashLoop { restarts, backoff, .. } => write!(
                f,
                "it has restarted {restarts} times in a row; it gets work again once it has stayed \
                 up for {backoff:?}"
            ),
            Self::Stuck => f.write_str(
                "large messages between it and a shard's leader do not get through; check that \
                 link's speed and MTU",
            ),
            Self::Failed(HealthCheck::Peers) => {
                f.write_str("many other nodes do not answer it; check its network and firewall")
            }
            Self::Failed(HealthCheck::LargePackets) => f.write_str(
                "large messages between it and other nodes do not get through, though small ones \
                 do; check its MTU and firewall",
            ),
            Self::Failed(HealthCheck::Leader) => f.write_str(
                "it reaches a shard's leader only by way of another node; check its network and \
                 firewall",
            ),
            Self::Failed(HealthCheck::Disk) => f.write_str("its disk fails or hangs on writes"),
            Self::Failed(HealthCheck::Descriptors) => {
                f.write_str("it has run out of file descriptors; raise its limit on open files")
            }
            Self::Failed(HealthCheck::Memory) => f.write_str(
                "its machine refuses it memory; raise its limits, or lower memory_bytes",
            ),
            Self::Failed(HealthCheck::Compiler) => {
                f.write_str("it cannot compile modules or start commands; its log says why")
            }
        }
    }
}
