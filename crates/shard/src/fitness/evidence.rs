//! Decides from the results of trials whether another replica would do much better than the leader.
//! It does no I/O, and is handed the time.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kiln_types::NodeId;
use tokio::time::Instant;

/// A healthy machine takes a few milliseconds.
const LATE: Duration = Duration::from_millis(100);
/// When all machines are overloaded, their results differ by less than this factor.
const MUCH_BETTER: u32 = 4;
/// No verdict rests on fewer rounds.
pub(super) const LEAST_ROUNDS: usize = 3;
/// Busy machines take turns at being late, so a replica's earlier results count for this long.
const REMEMBERED_FOR: Duration = Duration::from_secs(10);

/// Leaders hand over after being late for this long, which is well within a lease.
const LATE_FOR: Duration = Duration::from_secs(1);
/// It may be leading that makes a node late. So one that has just been handed the shard waits this long,
/// and twice as long for each further change of leader within [`CHANGES_REMEMBERED_FOR`].
const SUCCESSOR_LATE_FOR: Duration = Duration::from_secs(10);
const CHANGES_REMEMBERED_FOR: Duration = Duration::from_secs(300);
const MOST_CHANGES: usize = 5;
/// A successor counts as any other leader once it has led for this many times its wait.
const WAITS_PER_TENURE: u32 = 6;

/// The results of trials that were taken together.
pub(super) struct Round {
    pub began: Instant,
    pub own: Duration,
    pub others: BTreeMap<NodeId, Duration>,
}

/// One leadership's recent rounds.
#[derive(Default)]
pub(super) struct Evidence {
    rounds: VecDeque<Round>,
    /// The leader has been late in every round since then.
    late_since: Option<Instant>,
}

impl Evidence {
    pub(super) fn record(&mut self, round: Round) {
        self.late_since = (round.own >= LATE).then(|| self.late_since.unwrap_or(round.began));
        self.rounds.retain(|it| it.began + REMEMBERED_FOR > round.began);
        self.rounds.push_back(round);
    }

    pub(super) fn is_late(&self) -> bool {
        self.late_since.is_some()
    }

    /// Whether the leader has been late for `span`, while `node` has done much better.
    pub(super) fn favours(&self, node: NodeId, span: Duration, now: Instant) -> bool {
        let Some(since) = self.late_since.filter(|&since| since + span <= now) else {
            return false;
        };
        let is_better = |it: &&Round| {
            it.began >= since
                && it.others.get(&node).is_some_and(|&its| its <= it.own / MUCH_BETTER)
        };
        let (own, its) = self.means(node);
        self.rounds.iter().rev().take_while(is_better).count() >= LEAST_ROUNDS
            && its <= own / MUCH_BETTER
    }

    /// Whether `node` does well enough to be given the shard for the sake of an even spread. The margin
    /// keeps it from being one that would then find this leader much better.
    pub(super) fn tolerates(&self, node: NodeId) -> bool {
        let (own, its) = self.means(node);
        its < LATE.max(own * (MUCH_BETTER / 2))
    }

    /// The leader's mean result and that of `node`, over the rounds that had both.
    fn means(&self, node: NodeId) -> (Duration, Duration) {
        let pairs = || self.rounds.iter().filter_map(|it| Some((it.own, *it.others.get(&node)?)));
        let mean = |sum: Duration| sum / pairs().count().max(1) as u32;
        (mean(pairs().map(|it| it.0).sum()), mean(pairs().map(|it| it.1).sum()))
    }
}

/// The changes of leader that one replica has seen.
#[derive(Default)]
pub(super) struct LeaderChanges {
    leader: Option<NodeId>,
    /// When each of the latest was seen, and who had led until then.
    changes: VecDeque<(Instant, NodeId)>,
}

impl LeaderChanges {
    pub(super) fn see(&mut self, leader: NodeId, now: Instant) {
        if let Some(last) = self.leader.replace(leader).filter(|&last| last != leader) {
            self.changes.retain(|it| it.0 + CHANGES_REMEMBERED_FOR > now);
            self.changes.truncate(MOST_CHANGES - 1);
            self.changes.push_front((now, last));
        }
    }

    /// For how long the present leader must be late. One whose predecessor has died was not handed the shard.
    pub(super) fn patience(&self, is_alive: impl Fn(NodeId) -> bool, now: Instant) -> Duration {
        let Some(&(at, predecessor)) = self.changes.front() else { return LATE_FOR };
        let wait = SUCCESSOR_LATE_FOR * (1 << (self.changes.len() - 1));
        if is_alive(predecessor) && now < at + wait * WAITS_PER_TENURE { wait } else { LATE_FOR }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OTHER: NodeId = NodeId([1; 8]);

    /// Whether the leader would have handed over during these rounds, which are 250 ms apart.
    fn hands_over(rounds_ms: impl IntoIterator<Item = [u64; 2]>) -> bool {
        let (mut evidence, mut now) = (Evidence::default(), Instant::now());
        rounds_ms.into_iter().any(|round_ms| {
            let [own, its] = round_ms.map(Duration::from_millis);
            evidence.record(Round { began: now, own, others: [(OTHER, its)].into() });
            now += Duration::from_millis(250);
            evidence.favours(OTHER, LATE_FOR, now)
        })
    }

    #[test]
    fn a_leader_hands_over_only_if_it_stays_late_beside_a_replica_that_does_not() {
        assert!(hands_over([[200, 10]; 4]));
        assert!(!hands_over([[200, 10]; 3]));
        assert!(!hands_over([[90, 0]; 40]));
        assert!(!hands_over([[900, 300]; 40]));
        assert!(!hands_over([[900, 0], [900, 0], [900, 0], [5, 0]].repeat(10)));
    }

    #[test]
    fn a_replica_that_is_late_in_its_turn_is_no_better_off() {
        assert!(!hands_over([[[500, 900]; 4], [[500, 0]; 4]].concat().repeat(10)));
    }

    #[test]
    fn each_successor_in_a_chain_waits_twice_as_long_unless_its_predecessor_has_died() {
        let (mut changes, now) = (LeaderChanges::default(), Instant::now());
        for (number, wait_s) in [(0, 1), (1, 10), (0, 20), (1, 40)] {
            changes.see(NodeId([number; 8]), now);
            assert_eq!(changes.patience(|_| true, now).as_secs(), wait_s);
        }
        assert_eq!(changes.patience(|_| false, now), LATE_FOR);
        assert_eq!(changes.patience(|_| true, now + CHANGES_REMEMBERED_FOR), LATE_FOR);
    }
}
