//! Lets one caller at a time ask a question that all of them share.
//!
//! A mutex would not do. Its holder's future may go unpolled for as long as its task waits for
//! something else, even for that mutex. A turn lapses instead, so it must guard no invariant.

use std::time::Duration;

use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

/// When the present turn lapses, if there is one.
#[derive(Default)]
pub struct Turns(watch::Sender<Option<Instant>>);

/// It ends when it is dropped, or has lapsed.
pub struct Turn<'a> {
    turns: &'a Turns,
    lapses: Instant,
}

impl Turns {
    /// Takes a turn that lapses after `lasts`, unless another caller has one.
    pub fn try_take(&self, lasts: Duration) -> Option<Turn<'_>> {
        let now = Instant::now();
        let is_taken = self.0.send_if_modified(|lapses| {
            lapses.is_none_or(|at| at <= now).then(|| *lapses = Some(now + lasts)).is_some()
        });
        is_taken.then(|| Turn { turns: self, lapses: now + lasts })
    }

    /// Waits for a turn that lapses after `lasts`.
    pub async fn take(&self, lasts: Duration) -> Turn<'_> {
        let mut changes = self.0.subscribe();
        loop {
            if let Some(turn) = self.try_take(lasts) {
                return turn;
            }
            let lapses = *changes.borrow_and_update();
            if let Some(lapses) = lapses {
                _ = timeout_at(lapses, changes.changed()).await;
            }
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.turns.0.send_if_modified(|lapses| lapses.take_if(|at| *at == self.lapses).is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn a_turn_keeps_others_waiting_only_until_it_is_dropped_or_lapses() {
    let (turns, lasts, began) = (Turns::default(), Duration::from_secs(2), Instant::now());
    let stalled = turns.take(lasts).await;
    let second = turns.take(lasts).await;
    assert_eq!(began.elapsed(), lasts);
    drop(stalled);
    assert!(turns.try_take(lasts).is_none());
    tokio::join!(turns.take(lasts), async { drop(second) });
    assert_eq!(began.elapsed(), lasts);
}
