//! Promise 4: a cancel is acknowledged only when no node can still start what it fenced.
//!
//! Whenever a node may hold an attempt that the ledger has fenced, for any reason, that is a *doubt*.
//! It ends when the node confirms, or when the permit that it had at the time lapses; any later
//! permit reaches it behind the fence. A cancel waits for every doubt older than itself. That takes
//! in attempts that were superseded earlier, on nodes that were wrongly suspected.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kiln_types::{NodeId, NodeRef, TaskId};
use tokio::{sync::oneshot, time::Instant};

use super::sessions::SessionId;

/// Who waits to hear that a cancel has taken hold.
pub(super) enum Acknowledge {
    Client(oneshot::Sender<()>),
    Node { node: NodeId, session: SessionId, task: TaskId },
}

#[derive(Default)]
pub(super) struct Fences {
    /// By number, with when each lapses.
    doubts: BTreeMap<u64, (NodeRef, Instant)>,
    by_node: BTreeSet<(NodeRef, u64)>,
    latest: u64,
    /// Each with the latest doubt at the time of its cancel.
    waiting: VecDeque<(u64, Acknowledge)>,
}

impl Fences {
    /// `node` may start a fenced attempt, until it confirms or until `permit_until`.
    pub(super) fn doubt(&mut self, node: NodeRef, permit_until: Instant) {
        self.latest += 1;
        self.doubts.insert(self.latest, (node, permit_until));
        self.by_node.insert((node, self.latest));
    }

    /// The number that a node must echo to end all the doubts so far.
    pub(super) fn latest(&self) -> u64 {
        self.latest
    }

    pub(super) fn confirm(&mut self, node: NodeRef, through: u64) {
        for (_, number) in self.by_node.extract_if((node, 0)..=(node, through), |_| true) {
            self.doubts.remove(&number);
        }
    }

    pub(super) fn lapse(&mut self, now: Instant) {
        for (number, (node, _)) in self.doubts.extract_if(.., |_, (_, until)| *until <= now) {
            self.by_node.remove(&(node, number));
        }
    }

    /// Call once the cancel has committed and its attempts are in doubt.
    pub(super) fn after_all(&mut self, acknowledge: Acknowledge) {
        self.waiting.push_back((self.latest, acknowledge));
    }

    /// A cancel that may now be acknowledged.
    pub(super) fn next_due(&mut self) -> Option<Acknowledge> {
        let oldest_doubt = self.doubts.first_key_value().map_or(u64::MAX, |(&number, _)| number);
        let (_, due) = self.waiting.pop_front_if(|(latest, _)| *latest < oldest_doubt)?;
        Some(due)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use kiln_types::Incarnation;

    use super::*;

    const PERMIT: Duration = Duration::from_secs(1);

    fn node(number: u8) -> NodeRef {
        let address = ([127, 0, 0, 1], 1).into();
        NodeRef { id: NodeId([number; 8]), incarnation: Incarnation(0), address }
    }

    fn cancel(fences: &mut Fences) {
        fences.after_all(Acknowledge::Client(oneshot::channel().0));
    }

    fn count_due(fences: &mut Fences) -> usize {
        std::iter::from_fn(|| fences.next_due()).count()
    }

    #[test]
    fn a_cancel_waits_until_each_node_has_confirmed_or_its_permit_has_lapsed() {
        let (mut fences, until) = (Fences::default(), Instant::now() + PERMIT);
        fences.doubt(node(1), until);
        fences.doubt(node(2), until);
        cancel(&mut fences);
        fences.confirm(node(1), fences.latest());
        fences.lapse(until - Duration::from_nanos(1));
        assert_eq!(count_due(&mut fences), 0);
        fences.lapse(until);
        assert_eq!(count_due(&mut fences), 1);
        assert!(fences.doubts.is_empty() && fences.by_node.is_empty());
    }

    #[test]
    fn neither_an_earlier_confirmation_nor_another_incarnations_ends_a_doubt() {
        let (mut fences, until) = (Fences::default(), Instant::now() + PERMIT);
        fences.doubt(node(1), until);
        let earlier = fences.latest();
        fences.doubt(node(1), until);
        cancel(&mut fences);
        fences.confirm(node(1), earlier);
        fences.confirm(NodeRef { incarnation: Incarnation(1), ..node(1) }, u64::MAX);
        assert_eq!(count_due(&mut fences), 0);
        fences.confirm(node(1), fences.latest());
        assert_eq!(count_due(&mut fences), 1);
    }

    #[test]
    fn a_cancel_waits_for_older_doubts_and_for_no_later_one() {
        let (mut fences, until) = (Fences::default(), Instant::now() + PERMIT);
        for number in [1, 2] {
            fences.doubt(node(number), until);
            cancel(&mut fences);
        }
        fences.doubt(node(3), until);
        fences.confirm(node(2), fences.latest());
        assert_eq!(count_due(&mut fences), 0);
        fences.confirm(node(1), fences.latest());
        assert_eq!(count_due(&mut fences), 2);
    }
}
