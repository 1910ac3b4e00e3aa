//! Bounds how many submits a client has on their way to one shard.
//!
//! The rest wait here, where they cost the shard nothing and hold up no join or cancel. The newest
//! goes first. Under overload the oldest are about to be given up anyway, and if they went first,
//! every submit would wait for almost that long, even after the load had dropped.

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
pub(crate) struct Window(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    taken: usize,
    waiting: VecDeque<oneshot::Sender<Place>>,
    last_answer: Option<Instant>,
}

/// Passes to the next submit when it is dropped.
pub(crate) struct Place(Option<Window>);

impl Window {
    /// Cancel-safe.
    pub(crate) async fn enter(&self) -> Place {
        let handed_over = {
            let mut state = self.0.lock();
            if state.taken < MAX_SUBMITS {
                state.taken += 1;
                return Place(Some(self.clone()));
            }
            while state.waiting.pop_front_if(|it| it.is_closed()).is_some() {}
            let (sender, receiver) = oneshot::channel();
            state.waiting.push_back(sender);
            receiver
        };
        handed_over.await.expect("a sender is dropped only once its receiver has been")
    }

    /// The shard has answered a submit, one way or the other.
    pub(crate) fn note_answer(&self) {
        self.0.lock().last_answer = Some(Instant::now());
    }

    /// The error for a submit that has `waited` for a place in vain.
    pub(crate) fn why_full(&self, shard: ShardId, waited: Duration) -> Error {
        if self.0.lock().last_answer.is_some_and(|at| at.elapsed() < waited.max(ANSWERS_WITHIN)) {
            return SubmitError::Overloaded.into();
        }
        let last_error = "it has answered none of the submits ahead of this one".into();
        NoLeader { shard, waited, last_error, refusal: None }.into()
    }

    /// Takes the newest waiter, or else frees a place.
    fn next_waiter(&self) -> Option<oneshot::Sender<Place>> {
        let mut state = self.0.lock();
        let next = state.waiting.pop_back();
        state.taken -= usize::from(next.is_none());
        next
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        while let Some(window) = self.0.take()
            && let Some(waiter) = window.next_waiter()
        {
            self.0 = waiter.send(Self(Some(window))).err().and_then(|mut unsent| unsent.0.take());
        }
    }
}

#[test]
fn a_place_goes_to_the_newest_submit_that_still_waits_and_none_is_lost() {
    use futures::FutureExt;

    let window = Window::default();
    let mut places: Vec<_> = std::iter::from_fn(|| window.enter().now_or_never()).collect();
    assert_eq!(places.len(), MAX_SUBMITS);
    let mut waiters = [(); 3].map(|()| Box::pin(window.enter()));
    assert!(waiters.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
    let [mut oldest, newer, gave_up] = waiters;
    drop((gave_up, places.pop()));
    assert!((&mut oldest).now_or_never().is_none());
    drop(newer);
    assert!(oldest.now_or_never().is_some());
    drop(places);
    assert_eq!(window.0.lock().taken, 0);
}

#[test]
fn a_window_that_stays_full_while_its_shard_answers_means_overload() {
    let window = Window::default();
    window.note_answer();
    assert_eq!(window.why_full(ShardId(0), Duration::MAX).code(), "overloaded");
}
