//! Says which nodes have a child's inputs, so that placement can run it on one of them.
//!
//! Nodes do not report what they have cached. The node where the child's counterpart last ran is
//! taken to have all that it read, whether or not the child says what that is.

use std::{ops::Range, time::Duration};

use kiln_store::Store;
use kiln_types::{Hint, Home, Near, Object, ObjectKind, Spec};
use tokio::time::timeout;

use super::forecaster::Forecast;
use crate::inputs::{MIN_HELD_BYTES, inputs};

/// Finding the holders of a range in a large blob takes a round trip or two. A parent's first few
/// children may be all that someone is waiting for, so only ranges this long are looked up for them.
const MIN_URGENT_RANGE_BYTES: u64 = 1 << 20;
const URGENT_CHILDREN: u64 = 8;
/// Nor is a range looked up unless it is at least one part in this many of all the child's inputs.
const MIN_RANGE_SHARE: u64 = 8;
/// A child whose inputs are not found in this time may go to any node.
const LOCATE_WAIT: Duration = Duration::from_millis(500);

/// The nodes that have the most of what `spec` will read, best first. `ordinal` counts the
/// children that its parent's attempt spawned before it.
pub(crate) async fn locate(
    store: &Store,
    spec: &Spec,
    forecast: &Forecast,
    ordinal: u64,
) -> Vec<Near> {
    let Forecast { hint, likely_inputs } = forecast;
    let last_node = last_node(spec, hint);
    if hint.has_same_inputs {
        return Vec::from_iter(last_node);
    }
    let inputs = likely_inputs.clone().unwrap_or_else(|| inputs(spec));
    let mut near = holders(store, &inputs, ordinal).await;
    near.retain(|holder| last_node.is_none_or(|last| holder.bytes > last.bytes));
    near.extend(last_node);
    near
}

/// The node where the child's counterpart ran. If the inputs have changed since, it is assumed to
/// have half of them.
pub(crate) fn last_node(spec: &Spec, hint: &Hint) -> Option<Near> {
    let (node, input_bytes) = (hint.last_run?.node, stored_bytes(spec));
    let bytes = if hint.has_same_inputs { input_bytes } else { input_bytes / 2 };
    (input_bytes > 0).then_some(Near { node, bytes })
}

/// The most that the task is likely to read from the store.
fn stored_bytes(spec: &Spec) -> u64 {
    let trees = spec.args.objects.iter().filter(|it| it.handle.kind == ObjectKind::Tree);
    trees.map(|tree| tree.handle.len_bytes).fold(total_bytes(&inputs(spec)), u64::saturating_add)
}

fn total_bytes(reads: &[(Object, Range<u64>)]) -> u64 {
    let stored = reads.iter().filter(|(object, _)| !matches!(object.home, Home::Inline(_)));
    stored.map(|(_, range)| range.end.saturating_sub(range.start)).fold(0, u64::saturating_add)
}

async fn holders(store: &Store, inputs: &[(Object, Range<u64>)], ordinal: u64) -> Vec<Near> {
    let total_bytes = total_bytes(inputs);
    if total_bytes < MIN_HELD_BYTES {
        return Vec::new();
    }
    let min_range_bytes = match ordinal < URGENT_CHILDREN {
        true => MIN_URGENT_RANGE_BYTES,
        false => (total_bytes / MIN_RANGE_SHARE).clamp(MIN_HELD_BYTES, MIN_URGENT_RANGE_BYTES),
    };
    let found = timeout(LOCATE_WAIT, store.near(inputs, min_range_bytes)).await.unwrap_or_default();
    let found = found.into_iter().map(|(node, bytes)| Near { node, bytes });
    found.filter(|near| near.bytes >= MIN_HELD_BYTES).collect()
}
