//! Limits how many submits a client has in flight to one shard.
//!
//! Further submits wait here, where they cost the shard nothing and delay no join or cancel. The
//! newest is served first (LIFO). Under overload the oldest are about to time out anyway. Serving
//! them first would make every submit wait almost a whole timeout, even after the load had dropped.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use kiln_protocol::{JOIN_POLL, NoLeader, SubmitError};
use kiln_types::ShardId;
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::Instant};

use crate::Error;

const MAX_SUBMITS: usize = 256;
/// Even a shard that is overloaded answers a submit sooner than this.
const ANSWERS_WITHIN: Duration = JOIN_POLL.saturating_mul(2);

#[derive(Clone, Default)]
pub(crate) struct SubmitWindow(Arc<Mutex<WindowState>>);

#[derive(Default)]
struct WindowState {
    taken: usize,
    waiting: VecDeque<oneshot::Sender<SubmitPermit>>,
    last_answer: Option<Instant>,
}

/// The right to have one submit in flight. Dropping it passes it to the next waiting submit.
pub(crate) struct SubmitPermit(Option<SubmitWindow>);

impl SubmitWindow {
    /// Waits for a permit. This is cancel-safe.
    pub(crate) async fn acquire(&self) -> SubmitPermit {
        let handed_over = {
            let mut state = self.0.lock();
            if state.taken < MAX_SUBMITS {
                state.taken += 1;
                return SubmitPermit(Some(self.clone()));
            }
            while state.waiting.pop_front_if(|it| it.is_closed()).is_some() {}
            let (sender, receiver) = oneshot::channel();
            state.waiting.push_back(sender);
            receiver
        };
        handed_over.await.expect("a sender is dropped only once its receiver has been")
    }

    /// Notes that the shard has answered a submit, whether it accepted or refused it.
    pub(crate) fn note_answer(&self) {
        self.0.lock().last_answer = Some(Instant::now());
    }

    /// The error for a submit that has `waited` this long without getting a permit.
    pub(crate) fn timeout_error(&self, shard: ShardId, waited: Duration) -> Error {
        if self.0.lock().last_answer.is_some_and(|at| at.elapsed() < waited.max(ANSWERS_WITHIN)) {
            return SubmitError::Overloaded.into();
        }
        let last_error = "it has answered none of the submits ahead of this one".into();
        NoLeader { shard, waited, last_error, refusal: None }.into()
    }

    /// Takes the newest waiter. If there is none, it frees a permit.
    fn next_waiter(&self) -> Option<oneshot::Sender<SubmitPermit>> {
        let mut state = self.0.lock();
        let next = state.waiting.pop_back();
        state.taken -= usize::from(next.is_none());
        next
    }
}

impl Drop for SubmitPermit {
    fn drop(&mut self) {
        while let Some(window) = self.0.take()
            && let Some(waiter) = window.next_waiter()
        {
            // If that waiter has given up, take the permit back and try the next.
            if let Err(mut unsent) = waiter.send(Self(Some(window))) {
                self.0 = unsent.0.take();
            }
        }
    }
}

#[test]
fn a_permit_goes_to_the_newest_submit_that_still_waits_and_none_is_lost() {
    use futures::FutureExt;

    let window = SubmitWindow::default();
    let mut permits: Vec<_> = std::iter::from_fn(|| window.acquire().now_or_never()).collect();
    assert_eq!(permits.len(), MAX_SUBMITS);
    let mut waiters = [(); 3].map(|()| Box::pin(window.acquire()));
    assert!(waiters.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
    let [mut oldest, newer, gave_up] = waiters;
    drop((gave_up, permits.pop()));
    assert!((&mut oldest).now_or_never().is_none());
    drop(newer);
    assert!(oldest.now_or_never().is_some());
    drop(permits);
    assert_eq!(window.0.lock().taken, 0);
}

#[test]
fn a_window_that_stays_full_while_its_shard_answers_means_overload() {
    let window = SubmitWindow::default();
    window.note_answer();
    assert_eq!(window.timeout_error(ShardId(0), Duration::MAX).code(), "overloaded");
}
