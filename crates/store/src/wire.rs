//! The calls that a node's store answers.

use std::{net::SocketAddr, ops::Range};

use bytes::Bytes;
use kiln_format::{Excerpt, Hash, Link, Manifest, Pack, RecordKind};
use kiln_net::{Access, Call, Lane};
use kiln_types::{Handle, NodeRef, Object, PackId};
use serde::{Deserialize, Serialize};

use crate::StoreError;

/// The most records in one [`Fetch`]. That many of the largest still fit in a frame.
pub(crate) const MAX_FETCH_RECORDS: usize = 48;

/// The most packs whose holders one reply names.
pub(crate) const MAX_DIRECTIONS: usize = 1024;

/// The most passages in one [`FetchExcerpts`].
pub(crate) const MAX_EXCERPTS: usize = 32;
/// A longer read wastes little of its chunks, and chunks can be passed from reader to reader.
pub(crate) const MAX_EXCERPT_BYTES: u64 = 32 << 10;

/// Asks for records of one pack.
#[derive(Serialize, Deserialize)]
pub(crate) struct Fetch {
    pub pack: PackId,
    pub kind: RecordKind,
    pub hashes: Vec<Hash>,
    pub manner: Manner,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Manner {
    /// To a holder, which must not point elsewhere.
    Direct,
    /// To a holder, from the node at this address, which will cache the chunks and pass them on.
    Sharing(SocketAddr),
    /// To a peer that a holder pointed to. It waits for chunks that it is still getting.
    Referred,
}

/// The reply to a [`Fetch`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Served {
    /// One for each hash.
    pub answers: Vec<Fetched>,
    /// Hints of who holds the other packs that the served nodes link to.
    pub directions: Vec<(PackId, Vec<NodeRef>)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Fetched {
    Record(Bytes),
    Ask(Referral),
    Missing,
}

/// A peer that has a chunk, or is getting it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Referral {
    pub peer: SocketAddr,
    /// How many hops that peer is from the holder.
    pub depth: u8,
}

/// Asks for an excerpt of each passage that the node has.
#[derive(Serialize, Deserialize)]
pub(crate) struct FetchExcerpts(pub Vec<Passage>);

/// A range of the bytes under a blob's level-1 node.
#[derive(Serialize, Deserialize)]
pub(crate) struct Passage {
    pub pack: PackId,
    pub node: Hash,
    pub range: Range<u64>,
}

/// Asks a node to fsync a pack. The reply is its receipt.
#[derive(Serialize, Deserialize)]
pub(crate) struct Keep {
    pub pack: Pack,
    /// All but nodes must show that the pack's id is theirs to use.
    pub key: Option<UploadKey>,
}

/// The secret of one upload. The ids of its packs start with the secret's hash, so nobody else can
/// store anything under them, not even under those that it has yet to use.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct UploadKey([u8; 32]);

impl UploadKey {
    const PREFIX_BYTES: usize = 12;

    pub fn random() -> Self {
        Self(rand::random())
    }

    /// What the ids count up from.
    pub fn seed(&self) -> PackId {
        let (hash, mut seed) = (blake3::derive_key("kiln 2027-01 upload", &self.0), [0; 16]);
        seed[..Self::PREFIX_BYTES].copy_from_slice(&hash[..Self::PREFIX_BYTES]);
        PackId(seed)
    }

    pub fn owns(&self, pack: PackId) -> bool {
        pack.0.starts_with(&self.seed().0[..Self::PREFIX_BYTES])
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum KeepError {
    #[error("its disk is full")]
    Full,
    #[error("too many writes are waiting for its disk")]
    Busy,
    #[error("{0}")]
    Failed(String),
    #[error("{0}")]
    Unreachable(String),
}

/// Asks a node to check an uploaded object, and then to make it findable by its handle.
#[derive(Serialize, Deserialize)]
pub(crate) struct Commit {
    pub handle: Handle,
    pub pack: PackId,
}

/// Asks a holder whether these links into its pack are true. It replies with the links that they
/// lead to and that it has not checked.
#[derive(Serialize, Deserialize)]
pub(crate) struct Follow {
    pub pack: PackId,
    pub digest: [u8; 16],
    pub links: Vec<Link>,
}

/// Why an object was not found to be whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Flaw {
    #[error("a link into pack {0} is false")]
    FalseLink(PackId),
    #[error("pack {0} is not stored")]
    Missing(PackId),
    #[error("it has too many parts")]
    TooLarge,
    /// This one says nothing about the object.
    #[error("{0}")]
    Unavailable(String),
}

impl From<StoreError> for Flaw {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Unavailable(reason) => Self::Unavailable(reason),
            other => Self::Unavailable(other.to_string()),
        }
    }
}

/// Asks a node what is in a pack, if it has it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Describe(pub PackId);

#[derive(Serialize, Deserialize)]
pub(crate) struct Description {
    pub manifest: Manifest,
    /// The node, if its copy counts.
    pub voucher: Option<NodeRef>,
}

/// Asks a node to get a copy of a pack from its holders.
#[derive(Serialize, Deserialize)]
pub(crate) struct Adopt(pub PackId);

/// Asks a holder to give up its copy, if the catalog agrees that those of `keepers` are enough.
#[derive(Serialize, Deserialize)]
pub(crate) struct Release {
    pub pack: PackId,
    pub keepers: Vec<NodeRef>,
}

/// Asks a holder to report these packs again, and so learn that they have been collected.
#[derive(Serialize, Deserialize)]
pub(crate) struct Recheck(pub Vec<PackId>);

/// Has a node read all of a blob in order, as a task that named it would. It warms the cache.
#[derive(Serialize, Deserialize)]
pub struct ReadThrough(pub Object);

/// Asks a draining node whether it takes no more packs, and the catalog knows of all that it has.
#[derive(Serialize, Deserialize)]
pub struct IsSettled;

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
    /// What its packs take on disk.
    pub durable_bytes: u64,
    /// What its cache takes on disk.
    pub cache_bytes: u64,
    /// The most that those two may take together.
    pub budget_bytes: u64,
    /// How much more its packs could take, by the budget and by what is free on its disk.
    pub room_bytes: u64,
    /// How many packs it has.
    pub packs: u64,
    /// How many of those are damaged, and not yet mended.
    pub damaged_packs: u64,
}

macro_rules! calls {
    ($($call:ty => $reply:ty, $method:literal, $access:ident;)*) => {
        $(impl Call for $call {
            const METHOD: &'static str = $method;
            const LANE: Lane = Lane::Bulk;
            const ACCESS: Access = Access::$access;
            type Reply = $reply;
        })*

        #[test]
        fn no_bytes_from_a_peer_upset_the_decoder_of_a_call() {
            $(kiln_fuzz::call::<$call>();)*
        }
    };
}

calls! {
    Fetch => Served, "store.fetch", Anyone;
    FetchExcerpts => Vec<Option<Excerpt>>, "store.fetch_excerpts", Node;
    Keep => Result<NodeRef, KeepError>, "store.keep", Anyone;
    Commit => Result<(), Flaw>, "store.commit", Anyone;
    Follow => Result<Vec<Link>, Flaw>, "store.follow", Node;
    Describe => Option<Description>, "store.describe", Anyone;
    Adopt => Result<(), KeepError>, "store.adopt", Node;
    Release => (), "store.release", Node;
    Recheck => (), "store.recheck", Node;
    ReadThrough => Result<(), String>, "store.read_through", Operator;
    IsSettled => bool, "store.is_settled", Operator;
    GetStats => Stats, "store.stats", Anyone;
}
