//! What the store asks of shards.

use kiln_catalog::{Answer, Command, Query, Reply};
use kiln_types::{JobId, Object, ShardId};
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
}
shard_call!(LiveObjects, "shard.live_objects", Node, LiveObjectsPage, |this, _| this.shard);

/// Where a page of [`LiveObjects`] begins.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LiveObjectsCursor {
    /// The first job.
    pub job: JobId,
    /// How many of that job's tasks earlier pages covered.
    pub tasks_done: u64,
}

/// Part of the answer to [`LiveObjects`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LiveObjectsPage {
    /// An object may appear on several pages.
    pub objects: Vec<Object>,
    /// What finished jobs refer to besides their results. It may go when disks are nearly full.
    pub spare: Vec<Object>,
    /// `None` on the last page.
    pub next: Option<LiveObjectsCursor>,
}
