//! The calls by which nodes check, copy and delete each other's packs. Those that readers and writers
//! make are in `objects/wire.rs`.

use std::collections::BTreeMap;

use kiln_collector::TracedRecords;
use kiln_disk::ArchiveUser;
use kiln_format::{Hash, Link, Pack};
use kiln_objects::{
    store_calls,
    wire::{VerifyError, WritePackError},
};
use kiln_types::{NodeId, NodeRef, PackId, RecordSet, ShardId};
use serde::{Deserialize, Serialize};

/// Asks a holder to check that these links into its pack lead to the records that they claim.
#[derive(Serialize, Deserialize)]
pub(crate) struct VerifyLinks {
    pub pack: PackId,
    pub digest: [u8; 16],
    /// What the catalog says has been pruned. A copy that lacks more cannot call a link false.
    pub dropped: RecordSet,
    pub links: Vec<Link>,
}

/// The reply to a [`VerifyLinks`] whose links were all valid.
#[derive(Serialize, Deserialize)]
pub(crate) struct VerifiedLinks {
    /// The records of the pack that were reached, and what they take up.
    pub records: RecordSet,
    pub size_bytes: u32,
    /// Links found in those records, which the caller has yet to verify.
    pub links: Vec<Link>,
}

/// Asks a holder which records of its pack are reachable from some of them. Invalid links are
/// ignored.
#[derive(Serialize, Deserialize)]
pub(crate) struct TraceRecords {
    pub pack: PackId,
    pub digest: [u8; 16],
    /// What the catalog says has been pruned. A copy that lacks more cannot say what is reachable.
    pub dropped: RecordSet,
    /// The records to start from. `None` is all of them.
    pub from: Option<Vec<Hash>>,
    /// Records that have been traced already, and are not visited again.
    pub known: RecordSet,
}

/// Asks a node to make sure that it has a sound copy of a pack, fetching it from other holders if
/// need be.
#[derive(Serialize, Deserialize)]
pub(crate) struct Replicate {
    pub pack: PackId,
    /// The holder to ask first.
    pub source: Option<NodeId>,
}

/// Asks a node to report its copies of these packs to the catalog now. It replies once it has tried.
#[derive(Serialize, Deserialize)]
pub(crate) struct Vouch(pub Vec<PackId>);

/// Asks a node to report all its copies of these shards' packs, unless it has since each entered that
/// generation. It replies with its id once the shards have them all.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReportAgain(pub BTreeMap<ShardId, u64>);

/// Asks a holder to delete its copy, if the catalog agrees that the copies on `remaining` are
/// enough.
#[derive(Serialize, Deserialize)]
pub(crate) struct Release {
    pub pack: PackId,
    pub remaining: Vec<NodeRef>,
}

/// Tells a holder that packs have been collected, so that it asks the catalog about them now. Each
/// that is to be archived comes with the user whose reusable result leads to it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Retire(pub Vec<(PackId, Option<std::sync::Arc<str>>)>);

/// Tells a holder that packs have been pruned, so that it asks the catalog about them now.
#[derive(Serialize, Deserialize)]
pub(crate) struct Prune(pub Vec<PackId>);

/// Asks a node to make its copies of these packs sound, by restoring them from its archive or by
/// checking those that it has not checked since it started.
#[derive(Serialize, Deserialize)]
pub(crate) struct Unarchive(pub Vec<PackId>);

/// Gives a node a pack from the archive of one that is draining. It replies whether it had room.
#[derive(Serialize, Deserialize)]
pub(crate) struct Archive(pub Pack, pub ArchiveUser);

store_calls! {
    fuzz_store_wire, "store_wire";
    VerifyLinks => Result<VerifiedLinks, VerifyError>, "store.verify_links", Node;
    TraceRecords => Result<TracedRecords, VerifyError>, "store.trace", Node;
    Replicate => Result<(), WritePackError>, "store.replicate", Node;
    Vouch => (), "store.vouch", Node;
    ReportAgain => Option<NodeId>, "store.report_again", Node;
    Release => (), "store.release", Node;
    Retire => (), "store.retire", Node;
    Prune => (), "store.prune", Node;
    Unarchive => (), "store.unarchive", Node;
    Archive => bool, "store.archive", Node;
}
