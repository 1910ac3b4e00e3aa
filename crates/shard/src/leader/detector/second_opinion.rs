//! In a large farm, silence alone never loses a node.
//!
//! A node may be silent because its relay is behind, or because thousands are ahead of it. So the leader calls
//! it directly, and gives it up only if that call fails *while other calls are answered promptly*. The call also
//! has the node check its way, and lets it dial the leader should no relay work.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use kiln_protocol::session::PROBE_TIMEOUT;
use kiln_types::NodeRef;
use tokio::time::Instant;

use super::{
    ProbeResult,
    lag::HeardUntil,
    pace::{PROMPT_WITHIN, Pace},
    probe,
    reconnection::WINDOW_NODES,
};
use crate::leader::{LeaderIo, Sessions, sessions::Contact};

/// A node is called this long before its deadline, so that a call which fails delays nothing. It is less than
/// [`super::SPEAKS_AGAIN_WITHIN`], so a node that waits for the leader is not called.
pub(super) const ANSWER_WITHIN: Duration = Duration::from_millis(1_250);
/// A node that has only changed its relay is back by then, and need not be called.
const CALL_AFTER_HANG_UP: Duration = Duration::from_millis(400);
/// A node that answers calls, and still says nothing in a session, is given up this long after its deadline.
const LONGEST_DOUBT: Duration = Duration::from_secs(30);

/// If this many nodes in doubt have lately been slow to show that they are alive, so may the rest be.
const MANY_SLOW_SIGNS: usize = 8;
const SLOW_SIGNS_COUNT_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct SecondOpinion {
    doubts: BTreeMap<NodeRef, Doubt>,
    hung_up: BTreeMap<NodeRef, Instant>,
    /// The latest [`MANY_SLOW_SIGNS`], newest first.
    slow_signs: VecDeque<Instant>,
}

/// A node that has been silent, or has hung up, and has not spoken since.
#[derive(Default)]
struct Doubt {
    called_at: Option<Instant>,
    awaits_answer: bool,
    /// When a call began that it has not answered, although the witnesses were prompt.
    unanswered_since: Option<Instant>,
    stranded_at: Option<Instant>,
}

/// What is to be done about the nodes whose deadlines have passed.
#[derive(Default)]
pub(in crate::leader) struct Verdicts {
    pub lost: Vec<NodeRef>,
    /// These may well be alive, but their leases have ended. So their tasks must run elsewhere.
    pub stranded: Vec<NodeRef>,
}

impl SecondOpinion {
    /// `silent` has the nodes that are within [`ANSWER_WITHIN`] of their deadlines, and those deadlines.
    pub(super) fn tick(
        &mut self,
        io: &LeaderIo,
        pace: &mut Pace,
        (sessions, silent): (&Sessions, &[(&Contact, Instant)]),
        heard: &HeardUntil,
        now: Instant,
    ) -> Verdicts {
        let is_timed = |node: &NodeRef| {
            sessions.contact(node.id).is_some_and(|it| it.node == *node)
                && sessions.deadline(node.id).is_some()
        };
        self.hung_up.retain(|node, _| is_timed(node) && !sessions.is_connected(node.id));
        let away = self.hung_up.iter().filter(|(_, at)| **at + CALL_AFTER_HANG_UP <= now);
        let doubted =
            BTreeSet::from_iter(away.map(|it| *it.0).chain(silent.iter().map(|it| it.0.node)));
        let cleared = Vec::from_iter(self.doubts.extract_if(.., |node, _| !doubted.contains(node)));
        let alive =
            cleared.into_iter().filter(|(node, doubt)| doubt.awaits_answer && is_timed(node));
        alive
            .filter_map(|(_, doubt)| doubt.called_at)
            .for_each(|at| self.note_sign_of_life(at, now));
        doubted.into_iter().for_each(|node| _ = self.doubts.entry(node).or_default());

        self.call_some(io, sessions, pace, now);
        let is_slow = self
            .slow_signs
            .get(MANY_SLOW_SIGNS - 1)
            .is_some_and(|&at| now < at + SLOW_SIGNS_COUNT_FOR);
        // Machines that have gone are found by other means. So this is overload, or else nobody is left to run tasks.
        let are_most_silent = self.doubts.len() > WINDOW_NODES.max(sessions.node_count() / 2);
        let mut verdicts = Verdicts::default();
        for &(contact, deadline) in silent.iter().filter(|(it, at)| *at <= heard.until(it)) {
            let Some(doubt) = self.doubts.get_mut(&contact.node) else { continue };
            let has_failed = doubt.unanswered_since.is_some_and(|at| at + ANSWER_WITHIN <= now);
            let is_hopeless = deadline + LONGEST_DOUBT <= now;
            if has_failed && !is_slow && !are_most_silent || is_hopeless {
                verdicts.lost.push(contact.node);
            } else if contact.last_grant().lease_until() <= heard.until(contact)
                && doubt.stranded_at.is_none_or(|at| at + PROBE_TIMEOUT <= now)
            {
                doubt.stranded_at = Some(now);
                verdicts.stranded.push(contact.node);
            }
        }
        verdicts
    }

    fn call_some(&mut self, io: &LeaderIo, sessions: &Sessions, pace: &mut Pace, now: Instant) {
        if pace.room() == 0 {
            return;
        }
        let is_due = |doubt: &Doubt| doubt.called_at.is_none_or(|at| at + PROBE_TIMEOUT <= now);
        let mut due = Vec::from_iter(self.doubts.iter_mut().filter(|(_, doubt)| is_due(doubt)));
        // The likeliest to have gone come first: those that have not answered before, and of those the longest silent.
        due.sort_by_cached_key(|(node, doubt)| {
            let answered_at = doubt.called_at.filter(|_| !doubt.awaits_answer);
            (answered_at, sessions.deadline(node.id))
        });
        due.truncate(pace.take(due.len()));
        for (&node, doubt) in due {
            (doubt.called_at, doubt.awaits_answer) = (Some(now), true);
            probe(io, node, now);
        }
    }

    /// The witnesses have answered promptly that were called behind the calls which `began` then.
    pub(super) fn on_prompt_witnesses(&mut self, began: Instant) {
        for doubt in
            self.doubts.values_mut().filter(|it| it.awaits_answer && it.called_at == Some(began))
        {
            doubt.unanswered_since.get_or_insert(began);
        }
    }

    fn note_sign_of_life(&mut self, called_at: Instant, now: Instant) {
        if called_at + PROMPT_WITHIN <= now {
            self.slow_signs.push_front(now);
            self.slow_signs.truncate(MANY_SLOW_SIGNS);
        }
    }

    pub(super) fn on_hang_up(&mut self, node: NodeRef) {
        self.hung_up.insert(node, Instant::now());
    }

    /// Whether `node` has been called for its silence, and has not spoken since.
    pub(super) fn finds_silent(&self, node: NodeRef) -> bool {
        self.doubts.get(&node).is_some_and(|it| it.called_at.is_some())
    }

    /// Any call of the leader's to `node` has ended.
    pub(super) fn on_called(&mut self, node: NodeRef, began: Instant, result: ProbeResult) {
        let Some(doubt) = self.doubts.get_mut(&node) else { return };
        if matches!(result, ProbeResult::Answered | ProbeResult::Unsent) {
            (doubt.awaits_answer, doubt.unanswered_since) = (false, None);
            self.note_sign_of_life(began, Instant::now());
        }
    }

    /// The leader has been paused, so the calls under way had no chance of an answer.
    pub(super) fn forget_calls(&mut self) {
        self.doubts.clear();
    }
}
