//! Remembers which kinds of job have lately had no profile, so that a node need not keep asking.
//!
//! A small job never gets one, and each lookup costs a call to every host. To go without a profile that
//! has only just been made costs one job its hints.

use std::{collections::HashMap, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// A kind of job is looked up this many times in vain before any lookup is left out.
const FREE_MISSES: u32 = 2;
const FIRST_PAUSE: Duration = Duration::from_secs(2);
const MAX_DOUBLINGS: u32 = 4;
/// Past this many kinds, all are forgotten.
const MAX_KINDS: usize = 8_192;

/// For each kind, how many lookups in a row have found nothing, and when the last did.
#[derive(Default)]
pub(super) struct Absences(Mutex<HashMap<[u8; 32], (u32, Instant)>>);

impl Absences {
    pub(super) fn is_absent(&self, kind: &[u8; 32]) -> bool {
        self.0.lock().get(kind).is_some_and(|&(misses, at)| {
            let doublings = misses.checked_sub(FREE_MISSES + 1);
            doublings.is_some_and(|it| at.elapsed() < FIRST_PAUSE * (1 << it.min(MAX_DOUBLINGS)))
        })
    }

    pub(super) fn note(&self, kind: [u8; 32], was_found: bool) {
        let mut kinds = self.0.lock();
        let misses = kinds.remove(&kind).map_or(0, |it| it.0);
        if kinds.len() >= MAX_KINDS {
            kinds.clear();
        }
        if !was_found {
            kinds.insert(kind, (misses.saturating_add(1), Instant::now()));
        }
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn only_a_run_of_misses_is_believed_and_never_for_long() {
    let (absences, kind) = (Absences::default(), [0; 32]);
    for misses in 0..100 {
        assert_eq!(absences.is_absent(&kind), misses > FREE_MISSES);
        absences.note(kind, false);
    }
    tokio::time::advance(Duration::from_secs(32)).await;
    assert!(!absences.is_absent(&kind));
    [true, false].into_iter().for_each(|was_found| absences.note(kind, was_found));
    assert!(!absences.is_absent(&kind));
}
