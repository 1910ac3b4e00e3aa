//! The calls by which readers and writers of objects reach a node's store. Those by which nodes look
//! after each other's copies are in `store/wire.rs`.
#![allow(missing_docs, reason = "each message's comment covers its plain fields")]

use std::{net::SocketAddr, ops::Range};

use bytes::Bytes;
use kiln_catalog::PackFacts;
use kiln_format::{Fingerprints, Hash, Pack, PackManifest, RangeProof, RecordKind, UploadKey};
use kiln_types::{Handle, NodeId, NodeInfo, NodeRef, Object, PackId};
use serde::{Deserialize, Serialize};

use crate::StoreError;

/// The most records in one [`FetchRecords`]. That many of the largest still fit in a frame.
pub const MAX_FETCH_RECORDS: usize = 48;

/// The most packs in one [`ListCopies`]. If each has as many references as it may, the reply is 4
/// MB.
pub const MAX_LISTED_COPIES: usize = 256;

/// The most packs whose holders one reply names.
pub const MAX_DIRECTIONS: usize = 1024;

/// Bounds on [`FetchReply::below`]: its bytes for each tree node that was asked for, and its
/// length.
pub const MAX_BELOW_BYTES: usize = 12 << 10;
pub const MAX_NODES_BELOW: usize = 128;

/// The most requests in one [`FetchRangeProofs`] or [`FetchByProxy`].
pub const MAX_RANGE_PROOFS: usize = 32;
/// Longer reads fetch whole chunks. They waste little of those, and chunks can be passed from
/// reader to reader.
pub const MAX_PROVED_RANGE_BYTES: u64 = 32 << 10;

/// Asks for records of one pack.
#[derive(Serialize, Deserialize)]
pub struct FetchRecords {
    pub pack: PackId,
    pub kind: RecordKind,
    pub hashes: Vec<Hash>,
    pub mode: FetchMode,
    /// Has the peer verify the records before it sends them, and so discover damage on its own
    /// disk. A node asks for this after it has been sent a corrupt record. Records for clients are
    /// always verified first.
    pub verify: bool,
}

/// Whether the peer may refer the reader to another node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FetchMode {
    /// Sent to a holder, which must serve the records itself.
    Direct,
    /// Sent to a holder by the node at this address, which will cache the chunks and serve them to
    /// others. The holder may refer it to an earlier reader.
    Sharing(SocketAddr),
    /// Sent to a peer that a holder referred the reader to. The peer waits for any chunks that it
    /// is itself still fetching.
    Referred,
}

/// The reply to a [`FetchRecords`].
#[derive(Serialize, Deserialize)]
pub struct FetchReply {
    /// One for each hash.
    pub answers: Vec<Fetched>,
    /// Location hints: the holders of the other packs that the served Merkle nodes link to.
    pub directions: Vec<(PackId, Vec<NodeRef>)>,
    /// A few descendants of the served tree nodes from the same pack, sent unasked to save round
    /// trips.
    pub below: Vec<(Hash, Bytes)>,
    /// The node that answers, which may not be the one that had this address when a hint was made.
    pub server: NodeId,
}

/// The answer for one record.
#[derive(Serialize, Deserialize)]
pub enum Fetched {
    Record(#[serde(with = "kiln_net::shared_bytes")] Bytes),
    Ask(Referral),
    Missing,
}

/// A peer that has a chunk, or is getting it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Referral {
    pub peer: SocketAddr,
    /// How many hops that peer is from the holder.
    pub depth: u8,
}

/// Asks for a range proof of each of these ranges. The reply has `None` for those that the node
/// does not have.
#[derive(Serialize, Deserialize)]
pub struct FetchRangeProofs(pub Vec<RangeRequest>);

/// A range of the bytes under a blob's level-1 node.
#[derive(Serialize, Deserialize)]
pub struct RangeRequest {
    pub pack: PackId,
    pub node: Hash,
    pub range: Range<u64>,
}

/// Asks a proxy for items, which it takes from its cache or fetches from their holders. The reply
/// has `None` for those that it could not get.
#[derive(Serialize, Deserialize)]
pub struct FetchByProxy(pub Vec<ProxyRequest>);

#[derive(Serialize, Deserialize)]
pub struct ProxyRequest {
    pub pack: PackId,
    /// The holders that the reader knows of, so that the proxy need not ask the catalog.
    pub holders: Vec<NodeRef>,
    pub piece: ProxyItem,
}

/// A small part of a large blob.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ProxyItem {
    /// A Merkle node.
    Node(Hash),
    /// A range of the bytes under a level-1 node.
    RangeProof(Hash, Range<u64>),
}

/// What a proxy gives for a [`ProxyItem`].
#[derive(Clone, Serialize, Deserialize)]
pub enum Proxied {
    Node { record: Bytes, directions: Vec<(PackId, Vec<NodeRef>)> },
    RangeProof(RangeProof),
}

impl Proxied {
    /// How much of it is object data.
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Node { record, .. } => record.len(),
            Self::RangeProof(proof) => proof.size_bytes(),
        }
    }
}

/// Encodes a [`Pack`] as usual, without copying its data.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Pack")]
struct SharedPack {
    manifest: PackManifest,
    #[serde(with = "kiln_net::shared_bytes")]
    data: Bytes,
}

/// Asks a node to write a pack and fsync it. The reply, the node's identity, is the writer's
/// receipt.
#[derive(Serialize, Deserialize)]
pub struct WritePack {
    #[serde(with = "SharedPack")]
    pub pack: Pack,
    /// Proves that the pack's id is the hash of these bytes. Only nodes may leave it out.
    pub key: Option<UploadKey>,
}

/// Why a node did not store a pack.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum WritePackError {
    #[error("its disk is full")]
    Full,
    #[error("too many writes are waiting for its disk")]
    Busy,
    #[error("{0}")]
    Failed(String),
    #[error("{0}")]
    Unreachable(String),
    #[error(transparent)]
    OverQuota(kiln_catalog::OverQuota),
}

/// What the list of pins is to call an object.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PinLabel {
    pub text: String,
    /// Whether a user chose it. No other label replaces one that a user chose.
    pub is_given: bool,
}

/// Asks a node to check an uploaded object, and then to make it findable by its handle.
#[derive(Serialize, Deserialize)]
pub struct CommitUpload {
    pub handle: Handle,
    pub pack: PackId,
    /// For how long it is to be pinned, if at all, and the version that is in [`PinObject`].
    pub pin: Option<(u64, u64)>,
    pub label: PinLabel,
}

/// Asks a node to check the copy of an object whose root is in `pack`, and to pin it for the caller.
#[derive(Serialize, Deserialize)]
pub struct PinObject {
    pub handle: Handle,
    pub pack: PackId,
    /// `None` is until it is unpinned.
    pub left_ms: Option<u64>,
    pub label: PinLabel,
    /// The version of the object's shard that the client read before its first try.
    pub seen_version: u64,
}

/// Why an object could not be verified as complete, or could not be pinned.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum VerifyError {
    #[error("a link into pack {0} is false")]
    FalseLink(PackId),
    #[error("pack {0} is not stored")]
    Missing(PackId),
    #[error("it has too many parts")]
    TooLarge,
    /// This variant and the following ones say nothing about the object itself.
    #[error("{0}")]
    Unavailable(String),
    #[error(transparent)]
    OverQuota(kiln_catalog::OverQuota),
    #[error("{0}")]
    Refused(String),
    #[error("other commands keep changing your pins; try again")]
    Outdated,
}

impl From<StoreError> for VerifyError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Unavailable(reason) => Self::Unavailable(reason),
            StoreError::OverQuota(over) => Self::OverQuota(over),
            StoreError::Invalid(reason) => Self::Refused(reason),
            other => Self::Unavailable(other.to_string()),
        }
    }
}

impl From<VerifyError> for StoreError {
    fn from(error: VerifyError) -> Self {
        match error {
            VerifyError::FalseLink(_) | VerifyError::TooLarge => {
                Self::Invalid(format!("the object was refused: {error}"))
            }
            VerifyError::Missing(_) | VerifyError::Unavailable(_) | VerifyError::Outdated => {
                Self::unavailable(error)
            }
            VerifyError::OverQuota(over) => Self::OverQuota(over),
            VerifyError::Refused(reason) => Self::Invalid(reason),
        }
    }
}

/// Asks a node for the manifest of a pack, if it has a copy.
#[derive(Serialize, Deserialize)]
pub struct Describe(pub PackId);

/// The client's form of [`Describe`], since a client must not learn records' hashes. The client
/// must name one of the pack's records, so that it cannot collect other packs' fingerprints and
/// test guesses against them.
#[derive(Serialize, Deserialize)]
pub struct GetFingerprints {
    pub pack: PackId,
    pub known_record: Hash,
}

#[derive(Serialize, Deserialize)]
pub struct Description<T> {
    pub contents: T,
    /// The answering node, if its copy is sound.
    pub sound_holder: Option<NodeRef>,
}

/// Asks a node which of these packs it has. It answers for at most [`MAX_LISTED_COPIES`].
#[derive(Serialize, Deserialize)]
pub struct ListCopies(pub Vec<PackId>);

#[derive(Serialize, Deserialize)]
pub struct CopyList {
    /// The holder.
    pub info: std::sync::Arc<NodeInfo>,
    /// One for each pack asked about: if the node has a copy, its facts and whether it is sound.
    pub copies: Vec<Option<(PackFacts, bool)>>,
    /// Its disk's count of lost copies, from before it looked at these. `None` if the disk has failed.
    pub loss_count: Option<u64>,
}

/// Asks a node which others have the most room, on behalf of a writer that meets only full ones.
#[derive(Serialize, Deserialize)]
pub struct FindRoom;

/// The most packs of a [`FindWholeCopy`] that are looked at.
pub const MAX_COMPARED_COPIES: usize = 16;

/// Asks a node for the first of these copies of an object that has lost no part. `on_find_whole_copy` in
/// `store/whole_copy.rs` answers.
#[derive(Serialize, Deserialize)]
pub struct FindWholeCopy {
    pub handle: Handle,
    /// The packs that have its root.
    pub packs: Vec<PackId>,
}

/// Has a node read all of a blob in order, as a task that named it would. It warms the cache.
#[derive(Serialize, Deserialize)]
pub struct ReadThrough(pub Object);

/// Asks a draining node whether it has stopped accepting packs, and the catalog knows of every pack
/// that it has.
#[derive(Serialize, Deserialize)]
pub struct IsSettled;

/// Has a node send the catalog the reports that it has queued. If that works, it replies with who it is.
#[derive(Serialize, Deserialize)]
pub struct FlushReports;

/// Bytes that a node throws away. Their sender times them.
#[derive(Serialize, Deserialize)]
pub struct Ballast(#[serde(with = "kiln_net::shared_bytes")] pub Bytes);

/// Asks a node for its [`Stats`].
#[derive(Serialize, Deserialize)]
pub struct GetStats;

/// One node's figures. Totals count from the start of its process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    /// Object bytes sent to other nodes, replication included.
    pub sent_bytes: u64,
    /// Bytes of records that it fetched for its readers.
    pub fetched_bytes: u64,
    /// Bytes of chunks that it fetched before any task asked to read them.
    pub prefetched_bytes: u64,
    /// How many of those no task has read. It falls when one does.
    pub unread_bytes: u64,
    /// Hints that it dropped because too many of a task's were waiting.
    pub dropped_hints: u64,
    /// What its packs take on disk.
    pub durable_bytes: u64,
    /// What its cache and its archive take on disk.
    pub cache_bytes: u64,
    /// The most that those two may take together.
    pub budget_bytes: u64,
    /// How much more its packs could take, by the budget and by what is free on its disk.
    pub room_bytes: u64,
    /// How many packs it has.
    pub packs: u64,
    /// How many of those are damaged, and not yet healed.
    pub damaged_packs: u64,
    /// Whether it takes no pack, whatever room it has: it is closed, or its writes fail.
    pub refuses_packs: bool,
    /// Whether it has yet to read and report all the copies that it started with. They do not count until then.
    pub is_checking: bool,
}

impl Stats {
    /// How many more bytes of packs it would take now.
    pub fn usable_bytes(&self) -> u64 {
        if self.refuses_packs { 0 } else { self.room_bytes }
    }
}

/// Declares calls to a store, and a test of the given name that fuzzes them.
#[macro_export]
macro_rules! store_calls {
    ($test:ident, $target:literal; $($call:ty => $reply:ty, $method:literal, $access:ident;)*) => {
        $(impl kiln_net::Call for $call {
            const METHOD: &'static str = $method;
            const LANE: kiln_net::Lane = kiln_net::Lane::Bulk;
            const ACCESS: kiln_net::Access = kiln_net::Access::$access;
            type Reply = $reply;
        })*

        #[test]
        fn $test() {
            kiln_fuzz::wire($target, &[$(kiln_fuzz::call::<$call>()),*]);
        }
    };
}

store_calls! {
    fuzz_objects_wire, "objects_wire";
    FetchRecords => FetchReply, "store.fetch", Anyone;
    FetchRangeProofs => Vec<Option<RangeProof>>, "store.fetch_range_proofs", Node;
    FetchByProxy => Vec<Option<Proxied>>, "store.fetch_by_proxy", Node;
    WritePack => Result<NodeRef, WritePackError>, "store.keep", Anyone;
    CommitUpload => Result<(), VerifyError>, "store.commit", Anyone;
    PinObject => Result<(), VerifyError>, "store.pin", Anyone;
    Describe => Option<Description<PackManifest>>, "store.describe", Node;
    GetFingerprints => Option<Description<Fingerprints>>, "store.fingerprints", Anyone;
    ListCopies => CopyList, "store.list_copies", Node;
    FindRoom => Option<Vec<NodeId>>, "store.find_room", Anyone;
    FindWholeCopy => Option<PackId>, "store.find_whole_copy", Anyone;
    ReadThrough => Result<(), String>, "store.read_through", Operator;
    IsSettled => bool, "store.is_settled", Operator;
    FlushReports => Option<NodeRef>, "store.flush_reports", Operator;
    Ballast => (), "store.ballast", Anyone;
    GetStats => Stats, "store.stats", Anyone;
}
