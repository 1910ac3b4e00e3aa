//! What the store asks of shards.

use std::sync::Arc;

use kiln_catalog::{Answer, Command, Query, Reply};
use kiln_types::{JobId, NodeId, Object, PackId, RootTags, ShardId, TaskId, WriterId};
use serde::{Deserialize, Serialize};

/// Commits a command to a shard's catalog.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CatalogWrite {
    /// The shard that the command's keys hash to.
    pub shard: ShardId,
    /// It may be applied more than once.
    pub command: Command,
}
shard_call!(CatalogWrite, "catalog.write", Anyone, Reply, |this, _| this.shard);

/// Reads a shard's catalog, and sees every write that was answered before.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CatalogRead {
    /// The shard that the query's keys hash to.
    pub shard: ShardId,
    /// What to read.
    pub query: Query,
}
shard_call!(CatalogRead, "catalog.read", Anyone, Answer, |this, _| this.shard);

/// The most writers in one [`Recompute`].
pub const MAX_MISSING: usize = 64;

/// Says that packs cannot be found. If a task of the asker's job wrote them, it is run again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recompute {
    /// A task that may need them.
    pub asker: TaskId,
    /// The answer has a [`Recovery`] for each.
    pub missing: Vec<MissingPacks>,
    /// The number of the asker's attempt, if that does need them and has given up on their holders.
    pub stuck_attempt: Option<u32>,
}
shard_call!(Recompute, "shard.recompute", Node, Vec<Recovery>, |this, count| this
    .asker
    .job
    .shard(count));

/// Some packs of one writer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MissingPacks {
    /// Who wrote them.
    pub writer: WriterId,
    /// The holders that did not answer. The packs are not lost while one of these is up.
    pub silent: Vec<NodeId>,
}

/// What is being done about missing packs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recovery {
    /// Nothing.
    None,
    /// Their task, or one above it, is being run again.
    Pending,
    /// They have just been put back.
    Restored,
    /// Their task has been run again, and this is why that did not help.
    Failed(String),
}

/// Lists the objects that a shard's live and retained jobs refer to, but for inline ones.
///
/// The pages together hold every reference that was committed before the first page was asked
/// for, and is still there when the last is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LiveObjects {
    /// The shard to ask.
    pub shard: ShardId,
    /// The last page's `next`, or `None` to begin.
    pub from: Option<LiveObjectsCursor>,
    /// Whether the caller reads [`LiveObjectsPage::leftovers`]. If not, they are among the other objects.
    pub takes_leftovers: bool,
}
shard_call!(LiveObjects, "shard.live_objects", Operator, LiveObjectsPage, |this, _| this.shard);

/// Some archived jobs cannot be read, so what they refer to is known only roughly.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "every copy of the records of {job_count} finished jobs is lost; bring their holders back, or \
     `kiln delete` those jobs, whose ids are in the log of shard {shard}'s leader"
)]
pub struct LostJobs {
    /// Their shard.
    pub shard: ShardId,
    /// How many there are. Later pages may have others.
    pub job_count: u64,
    /// Where the objects that they need may be.
    pub needed: Vec<RootTags>,
    /// Where their arguments and inner results may be, if those are still kept.
    pub spare: Vec<RootTags>,
}

/// Where a page of [`LiveObjects`] begins.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum LiveObjectsCursor {
    /// At a job in the ledger, after those of its tasks that earlier pages covered.
    Job { job: JobId, tasks_done: u64 },
    /// At a segment of archived jobs, after those of its blocks that earlier pages covered.
    Segment { number: u32, blocks_done: u32 },
}

/// The user whose jobs refer to a group of objects.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ObjectOwner {
    /// The jobs' owner.
    pub user: Arc<str>,
    /// Whether the jobs have yet to finish.
    pub is_live: bool,
}

/// Part of the answer to [`LiveObjects`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LiveObjectsPage {
    /// The objects that must be kept, grouped by owner. An object may appear on several pages.
    pub objects: Vec<(ObjectOwner, Vec<Object>)>,
    /// What live jobs need for tasks that a restarted parent has not spawned again, for each user.
    pub leftovers: Vec<(Arc<str>, Vec<Object>)>,
    /// The arguments and inner results of finished jobs. They may be collected when disks are
    /// nearly full.
    pub spare: Vec<Object>,
    /// The packs that have the roots of reusable results, for each user.
    pub reusable: Vec<(Arc<str>, Vec<PackId>)>,
    /// Segments that have several users' archived jobs. They are needed, and paid for in `shares_bytes`.
    pub shared: Vec<Object>,
    /// How many bytes of the `shared` segments each user is charged for.
    pub shares_bytes: Vec<(Arc<str>, u64)>,
    /// The jobs whose objects are missing from this page.
    pub lost: Option<LostJobs>,
    /// `None` on the last page.
    pub next: Option<LiveObjectsCursor>,
}
