//! What nodes ask of a host. Only nodes may, so no user can forge an entry or read another's.

use kiln_net::{Access, Call, Lane};
use kiln_types::ShardId;
use serde::{Deserialize, Serialize};

use crate::{
    Key, Lookup,
    set::{OnConflict, ValueSet},
};

/// A message takes no more sets once it has this much, so it holds at most this and one more set.
pub(crate) const BATCH_BYTES: usize = 1 << 20;
/// The most keys in one [`GetSets`] that a host looks up.
pub(crate) const BATCH_KEYS: usize = 4096;
/// A larger write or answer is worth its own calls, and would make a bottleneck of the relay.
pub(crate) const RELAYED_BYTES: usize = 128 << 10;

/// The host's database is being opened again, or it has more work waiting than it will take.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct HostUnavailable;

macro_rules! host_call {
    ($name:ty, $method:literal, $answer:ty) => {
        impl Call for $name {
            const METHOD: &'static str = $method;
            const LANE: Lane = Lane::Bulk;
            const ACCESS: Access = Access::Node;
            type Reply = Result<$answer, HostUnavailable>;
        }
    };
}

/// Looks up keys. The answer covers as many of the first keys as fit, and at least one. A missing
/// key's set is empty.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetSets {
    pub keys: Vec<Key>,
    pub max_bytes: usize,
}
host_call!(GetSets, "kv.get", Vec<ValueSet>);

/// Merges sets into a host's table. The host answers once they would survive a crash of its
/// process, and syncs them to its disk a little later.
#[derive(Serialize, Deserialize)]
pub(crate) struct MergeSets {
    pub sets: Vec<(Key, ValueSet)>,
    pub on_conflict: OnConflict,
}
host_call!(MergeSets, "kv.merge", ());

/// Has a host put the sets, together with other nodes', on all their hosts. It answers after that.
#[derive(Serialize, Deserialize)]
pub(crate) struct RelaySets(pub Vec<(Key, ValueSet)>);
host_call!(RelaySets, "kv.relay", ());

/// Has a host look keys up on all their hosts. It gives [`RELAYED_BYTES`] at most, and one more key's values.
#[derive(Serialize, Deserialize)]
pub(crate) struct RelayKeys {
    pub user: String,
    pub keys: Vec<Key>,
    pub max_bytes: usize,
}
host_call!(RelayKeys, "kv.relay_keys", Vec<Lookup>);

/// Asks for the next of a shard's keys, in order, to fill a new host.
#[derive(Serialize, Deserialize)]
pub(crate) struct ScanSets {
    pub shard: ShardId,
    pub after: Option<Key>,
}
host_call!(ScanSets, "kv.scan", SetPage);

#[derive(Serialize, Deserialize)]
pub(crate) struct SetPage {
    /// Empty at the end.
    pub sets: Vec<(Key, ValueSet)>,
    /// Whether this host has itself finished copying the shard's keys from the other hosts.
    pub is_backfilled: bool,
}

/// Takes one message's worth from `items`.
pub(crate) fn next_batch<T>(
    items: &mut impl Iterator<Item = T>,
    max_bytes: usize,
    size_bytes: impl Fn(&T) -> usize,
) -> Vec<T> {
    let (mut batch, mut batch_bytes) = (Vec::new(), 0);
    while batch_bytes <= max_bytes
        && let Some(item) = items.next()
    {
        batch_bytes += size_bytes(&item);
        batch.push(item);
    }
    batch
}

#[test]
fn fuzz_kv_wire() {
    use kiln_fuzz::call;
    kiln_fuzz::wire(
        "kv_wire",
        &[
            call::<GetSets>(),
            call::<MergeSets>(),
            call::<RelaySets>(),
            call::<RelayKeys>(),
            call::<ScanSets>(),
        ],
    );
}
