//! Finds the nodes that hold a child's inputs, without holding its parent up for long.
//!
//! A parent spawns one child at a time, so whatever it waits for one, all the later ones wait too.

use std::time::Duration;

use futures::FutureExt;
use kiln_ledger::Near;
use kiln_store::Store;
use kiln_types::Spec;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::inputs::inputs;

/// Inputs smaller than this together are fetched faster than they are worth looking for.
const MIN_INPUT_BYTES: u64 = 256 << 10;
/// What a parent may wait in all, and how much more it earns with each child.
const MAX_SPARE: Duration = Duration::from_millis(250);
const EARNED: Duration = Duration::from_micros(250);
/// A wait shorter than this would seldom see an answer.
const MIN_WAIT: Duration = Duration::from_millis(10);

/// How much longer one parent will wait to learn where its children's inputs are.
pub(crate) struct Nearness(Mutex<Duration>);

impl Nearness {
    pub(crate) fn new() -> Self {
        Self(Mutex::new(MAX_SPARE))
    }

    /// The best nodes for `spec`, or none if that is not known in time.
    pub(crate) async fn of(&self, store: &Store, spec: &Spec) -> Vec<Near> {
        let inputs = inputs(spec);
        let lengths = inputs.iter().map(|(_, range)| range.end - range.start);
        if lengths.fold(0, u64::saturating_add) < MIN_INPUT_BYTES {
            return Vec::new();
        }
        let (spare, began) = ((*self.0.lock() + EARNED).min(MAX_SPARE), Instant::now());
        let found = match spare < MIN_WAIT {
            true => store.near(&inputs).now_or_never(),
            false => timeout(spare, store.near(&inputs)).await.ok(),
        };
        *self.0.lock() = spare.saturating_sub(began.elapsed());
        found.into_iter().flatten().map(|(node, bytes)| Near { node, bytes }).collect()
    }
}
