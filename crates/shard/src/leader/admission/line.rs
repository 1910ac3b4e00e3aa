//! The order in which waiting submits are admitted.
//!
//! Users take turns, so that no flood keeps another user out. But clients go on trying for a minute after
//! a flood has ended, and a new submit should not wait behind all of theirs. So every second turn goes
//! to the submit that has waited least, whoever's it is.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Bound::{Excluded, Unbounded},
    sync::Arc,
    time::Duration,
};

use kiln_protocol::JOIN_POLL;
use tokio::{sync::oneshot, time::Instant};

use super::{AdmissionTicket, Applicant};

#[derive(Default)]
pub(super) struct Line {
    /// Each user's submits, with the one that has waited longest first. The network bounds how many calls
    /// each caller has open.
    waiting: BTreeMap<Arc<str>, VecDeque<WaitingSubmit>>,
    /// Users take turns in order of name.
    last_user: Arc<str>,
    is_turn_of_newest: bool,
}

pub(super) struct WaitingSubmit {
    pub(super) applicant: Applicant,
    /// When this call came.
    pub(super) since: Instant,
    pub(super) reply: oneshot::Sender<Option<AdmissionTicket>>,
}

impl WaitingSubmit {
    fn waited(&self, now: Instant) -> Duration {
        self.applicant.waited.saturating_add(now - self.since)
    }
}

impl Line {
    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub(super) fn has_user(&self, user: &str) -> bool {
        self.waiting.contains_key(user)
    }

    pub(super) fn enter(&mut self, submit: WaitingSubmit) {
        let queue = self.waiting.entry(submit.applicant.user.clone()).or_default();
        let place = queue.partition_point(|it| it.waited(submit.since) >= submit.applicant.waited);
        queue.insert(place, submit);
    }

    /// Takes the next submit of any user who `is_eligible`.
    pub(super) fn take_next(
        &mut self,
        is_eligible: impl Fn(&str) -> bool,
    ) -> Option<WaitingSubmit> {
        let later = self.waiting.range::<str, _>((Excluded(&*self.last_user), Unbounded));
        let earlier = self.waiting.range::<Arc<str>, _>(..=&self.last_user);
        let (mut in_turn, now) =
            (later.chain(earlier).filter(|it| is_eligible(it.0)), Instant::now());
        let (user, _) = match self.is_turn_of_newest {
            true => in_turn.min_by_key(|(_, queue)| queue.back().map(|it| it.waited(now)))?,
            false => in_turn.next()?,
        };
        let user = user.clone();
        let queue = self.waiting.get_mut(&user)?;
        let submit = if self.is_turn_of_newest { queue.pop_back() } else { queue.pop_front() };
        if queue.is_empty() {
            self.waiting.remove(&user);
        }
        if !self.is_turn_of_newest {
            self.last_user = user;
        }
        self.is_turn_of_newest ^= true;
        submit
    }

    /// Takes the submits whose calls must be answered now. Their clients may send them again.
    pub(super) fn take_late(&mut self, now: Instant) -> Vec<WaitingSubmit> {
        let (mut late, is_late) = (Vec::new(), |it: &WaitingSubmit| it.since + JOIN_POLL <= now);
        self.waiting.retain(|_, queue| {
            if queue.iter().any(is_late) {
                let (theirs, rest): (Vec<_>, Vec<_>) = queue.drain(..).partition(is_late);
                late.extend(theirs);
                queue.extend(rest);
            }
            !queue.is_empty()
        });
        late
    }
}
