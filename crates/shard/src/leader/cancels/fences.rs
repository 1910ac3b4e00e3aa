//! Promise 4: decides when a cancel may be acknowledged.
//!
//! Whenever a node may hold an attempt that the ledger has fenced, for any reason, that is an
//! *unconfirmed fence*. It ends when the node confirms it, or when the lease that the node had at the
//! time expires. A later grant does not matter, because it reaches the node after the order to stop.
//!
//! An unconfirmed fence holds cancels up, unless its node can start nothing more *and* is out of reach
//! at that moment. Only such a node's guests may outlast an acknowledgement. It is not enough that the
//! node has no session: it may be looking for the leader, or waiting for its join to commit.
//!
//! A cancel waits for every older fence in its job, and not only for its own. That covers attempts that
//! were superseded earlier, and may still be on nodes that were wrongly suspected. A new leader does not
//! know which attempts its predecessor fenced, so every cancel waits for the fences that it begins with.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::Duration,
};

use kiln_types::{AttemptId, JobId, NodeRef};
use tokio::time::Instant;

use super::{Grant, Requester};
use crate::leader::deadlines::Deadlines;

/// A node with a working session confirms a fence well within this time.
const OVERDUE_AFTER: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Fences {
    /// Each by its node and its number.
    unconfirmed: BTreeMap<(NodeRef, u64), Fence>,
    /// The jobs and numbers of those that hold cancels up.
    blocking: BTreeSet<(Option<JobId>, u64)>,
    latest: u64,
    /// When time alone can next change one of each node's fences.
    changes: Deadlines<NodeRef>,
    /// The other nodes that the next review looks at. Any with a fence that does not block is among them.
    unsettled: BTreeSet<NodeRef>,
    /// Who waits for an acknowledgement, each with the number of the latest fence when their cancel committed.
    waiting: BTreeMap<JobId, VecDeque<(u64, Requester)>>,
    /// Whether some cancel may have become due since they were last looked at.
    has_changed: bool,
}

struct Fence {
    added: Instant,
    /// The latest grant that the node may have had by then.
    grant: Grant,
    /// `None` if it could be any.
    attempt: Option<AttemptId>,
    /// Whether it is in [`Fences::blocking`].
    blocks: bool,
}

impl Fence {
    fn job(&self) -> Option<JobId> {
        self.attempt.map(|attempt| attempt.task.job)
    }

    /// The times at which a review may find it changed.
    fn turning_points(&self) -> [Instant; 3] {
        [self.added + OVERDUE_AFTER, self.grant.permit_until(), self.grant.lease_until()]
    }
}

impl Fences {
    pub(super) fn add(
        &mut self,
        node: NodeRef,
        attempt: Option<AttemptId>,
        grant: Grant,
        now: Instant,
    ) {
        self.latest += 1;
        let fence = Fence { added: now, grant, attempt, blocks: true };
        self.blocking.insert((fence.job(), self.latest));
        if let Some(first) = fence.turning_points().into_iter().chain(self.changes.get(&node)).min()
        {
            self.changes.set(node, first);
        }
        self.unconfirmed.insert((node, self.latest), fence);
    }

    pub(super) fn latest(&self) -> u64 {
        self.latest
    }

    pub(super) fn confirm(&mut self, node: NodeRef, through: u64) {
        let confirmed = self.unconfirmed.extract_if((node, 0)..=(node, through), |_, _| true);
        for ((_, number), fence) in confirmed {
            self.has_changed |= self.blocking.remove(&(fence.job(), number));
            self.unsettled.insert(node);
        }
    }

    /// The attempt of each fence that `node` has not confirmed, or `None` if it could be any.
    pub(super) fn attempts_on(&self, node: NodeRef) -> impl Iterator<Item = Option<AttemptId>> {
        self.unconfirmed.range((node, 0)..=(node, u64::MAX)).map(|(_, fence)| fence.attempt)
    }

    pub(super) fn review_soon(&mut self, node: NodeRef) {
        self.unsettled.insert(node);
    }

    /// Returns the nodes that were due, each with whether it has an overdue fence.
    pub(super) fn review(
        &mut self,
        now: Instant,
        is_out_of_reach: impl Fn(NodeRef) -> bool,
    ) -> Vec<(NodeRef, bool)> {
        let mut due = mem::take(&mut self.unsettled);
        due.extend(self.changes.take_due(now, usize::MAX));
        due.into_iter().map(|it| (it, self.review_node(it, is_out_of_reach(it), now))).collect()
    }

    /// A fence that had stopped blocking blocks again if its node comes back into reach.
    fn review_node(&mut self, node: NodeRef, is_out_of_reach: bool, now: Instant) -> bool {
        let all = (node, 0)..=(node, u64::MAX);
        let has_expired = |_: &_, fence: &mut Fence| fence.grant.lease_until() <= now;
        for ((_, number), fence) in self.unconfirmed.extract_if(all.clone(), has_expired) {
            self.has_changed |= self.blocking.remove(&(fence.job(), number));
        }
        for (&(_, number), fence) in self.unconfirmed.range_mut(all.clone()) {
            let blocks = now < fence.grant.permit_until() || !is_out_of_reach;
            match (mem::replace(&mut fence.blocks, blocks), blocks) {
                (false, true) => _ = self.blocking.insert((fence.job(), number)),
                (true, false) => self.has_changed |= self.blocking.remove(&(fence.job(), number)),
                _ => {}
            }
            self.unsettled.extend((!blocks).then_some(node));
        }
        let mut fences = self.unconfirmed.range(all).map(|(_, fence)| fence);
        match fences.clone().flat_map(Fence::turning_points).filter(|&at| now < at).min() {
            Some(next) => self.changes.set(node, next),
            None => self.changes.remove(&node),
        };
        fences.any(|fence| fence.added + OVERDUE_AFTER <= now)
    }

    /// Call this once the cancel has committed, and the fences of all its attempts have been added.
    pub(super) fn wait(&mut self, job: JobId, requester: Requester) {
        self.waiting.entry(job).or_default().push_back((self.latest, requester));
        self.has_changed = true;
    }

    pub(super) fn is_any_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub(super) fn take_due(&mut self) -> Vec<Requester> {
        let mut due = Vec::new();
        if !mem::take(&mut self.has_changed) {
            return due;
        }
        let oldest_in = |job| {
            self.blocking.range((job, 0)..=(job, u64::MAX)).next().map_or(u64::MAX, |it| it.1)
        };
        self.waiting.retain(|&job, waiting| {
            let oldest = oldest_in(None).min(oldest_in(Some(job)));
            while let Some((_, requester)) = waiting.pop_front_if(|(latest, _)| *latest < oldest) {
                due.push(requester);
            }
            !waiting.is_empty()
        });
        due
    }
}

#[cfg(test)]
mod tests {
    use kiln_types::{Incarnation, NodeId};

    use super::*;

    const MOMENT: Duration = Duration::from_nanos(1);

    fn node(number: u8) -> NodeRef {
        let address = ([127, 0, 0, 1], 1).into();
        NodeRef { id: NodeId([number; 8]), incarnation: Incarnation(0), address }
    }

    fn cancel(fences: &mut Fences) {
        fences.wait(JobId([1; 16]), Requester::Client(tokio::sync::oneshot::channel().0));
    }

    fn count_due(fences: &mut Fences) -> usize {
        fences.take_due().len()
    }

    /// A cancel that waits for node 1, and that node's grant.
    fn waiting_cancel() -> (Fences, Grant) {
        let (mut fences, grant) = (Fences::default(), Grant { asked_by: Instant::now() });
        fences.add(node(1), None, grant, grant.asked_by);
        cancel(&mut fences);
        (fences, grant)
    }

    #[test]
    fn a_cancel_waits_for_a_node_out_of_reach_until_its_permit_has_lapsed() {
        let (mut fences, grant) = waiting_cancel();
        fences.review(grant.permit_until() - MOMENT, |_| true);
        assert_eq!(count_due(&mut fences), 0);
        fences.review(grant.permit_until(), |_| true);
        assert_eq!(count_due(&mut fences), 1);
    }

    #[test]
    fn a_cancel_waits_for_a_node_in_reach_until_its_lease_has_ended() {
        let (mut fences, grant) = waiting_cancel();
        fences.review(grant.lease_until() - MOMENT, |_| false);
        assert_eq!(count_due(&mut fences), 0);
        fences.review(grant.lease_until(), |_| false);
        assert_eq!(count_due(&mut fences), 1);
        assert!(fences.unconfirmed.is_empty() && fences.blocking.is_empty());
    }

    #[test]
    fn a_node_that_comes_back_into_reach_is_waited_for_again() {
        let (mut fences, grant) = waiting_cancel();
        fences.review(grant.permit_until(), |_| true);
        assert_eq!(count_due(&mut fences), 1);
        fences.review(grant.permit_until() + MOMENT, |_| false);
        cancel(&mut fences);
        assert_eq!(count_due(&mut fences), 0);
        fences.confirm(node(1), fences.latest());
        assert_eq!(count_due(&mut fences), 1);
    }

    #[test]
    fn a_review_visits_a_node_only_when_something_can_have_changed() {
        let (mut fences, now) = (Fences::default(), Instant::now());
        (0..=u8::MAX)
            .for_each(|number| fences.add(node(number), None, Grant { asked_by: now }, now));
        let ticks = (0..200).map(|tick| now + tick * crate::actor::TICK);
        let visits = Vec::from_iter(ticks.flat_map(|at| fences.review(at, |_| false)));
        let seen = visits.iter().filter(|it| it.0 == node(7)).map(|&(_, is_overdue)| is_overdue);
        assert_eq!((visits.len(), Vec::from_iter(seen)), (3 * 256, vec![true, true, false]));
    }

    #[test]
    fn neither_an_earlier_confirmation_nor_another_incarnations_confirms_a_fence() {
        let (mut fences, now) = (Fences::default(), Instant::now());
        let grant = Grant { asked_by: now };
        fences.add(node(1), None, grant, now);
        let earlier = fences.latest();
        fences.add(node(1), None, grant, now);
        cancel(&mut fences);
        fences.confirm(node(1), earlier);
        fences.confirm(NodeRef { incarnation: Incarnation(1), ..node(1) }, u64::MAX);
        assert_eq!(count_due(&mut fences), 0);
        fences.confirm(node(1), fences.latest());
        assert_eq!(count_due(&mut fences), 1);
    }

    #[test]
    fn a_cancel_waits_for_older_fences_and_for_no_later_one() {
        let (mut fences, now) = (Fences::default(), Instant::now());
        let grant = Grant { asked_by: now };
        for number in [1, 2] {
            fences.add(node(number), None, grant, now);
            cancel(&mut fences);
        }
        fences.add(node(3), None, grant, now);
        fences.confirm(node(2), fences.latest());
        assert_eq!(count_due(&mut fences), 0);
        fences.confirm(node(1), fences.latest());
        assert_eq!(count_due(&mut fences), 2);
    }
}
