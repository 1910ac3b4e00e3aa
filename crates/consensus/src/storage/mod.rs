//! What a replica keeps on disk: `shard-N.log` and `shard-N.snapshot`. `shard-N.note` outlives them.

#[cfg(test)]
mod conformance;
mod eras;
mod frame;
#[cfg(test)]
mod fuzz;
mod log;
mod log_file;
mod snapshot;

use std::{io, sync::Arc};

use bytes::Bytes;
use kiln_types::ShardId;
use openraft::{EntryPayload, type_config::alias::CommittedLeaderIdOf};
use serde::{Serialize, de::DeserializeOwned};

pub(crate) use eras::{Commit, Outline};
pub(crate) use log::RaftLog;
pub(crate) use log_file::{LogContents, ReplicaIdentity};
pub(crate) use snapshot::{Snapshot, SnapshotImage, Snapshots};

use crate::{
    DiskSpace, ReplicaDisk,
    lineage::MembersNote,
    peers::wire::EnterGeneration,
    raft::{LogId, Membership, RaftEntry, Types},
};

/// The format of the files that this release writes. Commands and states mark their own.
const FILE_VERSION: u32 = 9;
/// The oldest that it reads. Format 8 changed the log's header, and 9 added its commits and end marks.
const OLDEST_FILE_VERSION: u32 = 7;

/// Why a replica cannot be read.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ReplicaLoadError {
    #[error("its files are damaged: {0}")]
    Damaged(String),
    #[error(
        "its files are in format {0}, and this release reads formats {OLDEST_FILE_VERSION} to {FILE_VERSION}; run the release that wrote them"
    )]
    Version(u32),
    #[error("its files cannot be read: {0}")]
    Io(#[from] io::Error),
}

fn damaged(what: impl ToString) -> ReplicaLoadError {
    ReplicaLoadError::Damaged(what.to_string())
}

/// The frame that starts every file: the format's version, then `header`.
fn encode_header(header: &impl Serialize) -> io::Result<Bytes> {
    let payload = postcard::to_stdvec(&(FILE_VERSION, header)).map_err(io::Error::other)?;
    frame::encode(0, 0, &payload)
}

/// The format of `file`, its encoded header, and the offset of what follows that.
fn split_header(file: &[u8]) -> Result<(u32, &[u8], usize), ReplicaLoadError> {
    let (payload, end) = frame::decode(0, 0, file).ok_or_else(|| damaged("a bad header"))?;
    match postcard::take_from_bytes(payload).map_err(damaged)? {
        (version @ OLDEST_FILE_VERSION..=FILE_VERSION, header) => Ok((version, header, end)),
        (other, _) => Err(ReplicaLoadError::Version(other)),
    }
}

/// A header that is the same in every format, and the offset of what follows it.
fn decode_header<H: DeserializeOwned>(file: &[u8]) -> Result<(H, usize), ReplicaLoadError> {
    let (_, header, end) = split_header(file)?;
    Ok((postcard::from_bytes(header).map_err(damaged)?, end))
}

/// One shard's files.
#[derive(Clone)]
pub(crate) struct ReplicaFiles {
    pub disk: Arc<dyn ReplicaDisk>,
    pub shard: ShardId,
    /// See [`ConsensusConfig::syncs_seals`](crate::ConsensusConfig::syncs_seals).
    pub syncs_seals: bool,
    /// Held by the node's one replica that is writing a snapshot, since the disk may not have room for two.
    pub drafting: Arc<tokio::sync::Mutex<()>>,
}

/// What one replica may take of its disk.
struct DiskShare {
    /// For its state, whether that is in the snapshot or the log.
    state_bytes: u64,
    /// For its log besides, until a snapshot is begun.
    log_bytes: u64,
}

/// All that a replica had on disk.
pub(crate) struct SavedReplica {
    pub log: LogContents,
    /// `None` if the log's file must be written afresh.
    pub tail: Option<log_file::Tail>,
    pub snapshot: Option<SnapshotImage>,
}

impl ReplicaFiles {
    /// The shard whose log is called `name`.
    pub fn shard_of(name: &str) -> Option<ShardId> {
        name.strip_prefix("shard-")?.strip_suffix(".log")?.parse().ok().map(ShardId)
    }

    /// The shard whose log or note is called `name`.
    pub fn shard_known_by(name: &str) -> Option<ShardId> {
        Self::shard_of(&name.replace(".note", ".log"))
    }

    fn note_name(&self) -> String {
        format!("shard-{}.note", self.shard)
    }

    fn log_name(&self) -> String {
        format!("shard-{}.log", self.shard)
    }

    fn snapshot_name(&self) -> String {
        format!("shard-{}.snapshot", self.shard)
    }

    /// Reads and checks everything, and writes nothing.
    pub async fn load(&self) -> Result<Option<SavedReplica>, ReplicaLoadError> {
        let (log_name, snapshot_name) = (self.log_name(), self.snapshot_name());
        let read_log = async {
            self.disk.read(&log_name).await?.map(|file| LogContents::decode(&file)).transpose()
        };
        let (log, snapshot) = futures::join!(read_log, self.disk.read(&snapshot_name));
        let Some((mut log, tail)) = log? else { return Ok(None) };
        let snapshot = SnapshotImage::decode(snapshot?, log.identity.id).await?;
        let covered = snapshot.as_ref().and_then(|image| image.meta.last_log_id);
        if covered.is_some_and(|id| id.index > log_file::MAX_INDEX) {
            return Err(damaged(log_file::index_too_high()));
        }
        if covered < log.purged {
            return Err(damaged("the snapshot ends before the log starts"));
        }
        // A crash while a leader's snapshot was being installed leaves the log that it replaces.
        let replaced = covered.filter(|&covered| !log.holds(covered));
        if replaced.is_some() {
            log.entries.clear();
            (log.purged, log.eras) = (replaced, Default::default());
        }
        Ok(Some(SavedReplica { log, tail: replaced.is_none().then_some(tail), snapshot }))
    }

    /// How large a state each of the node's replicas has room for, if that can be told.
    pub async fn room_bytes(&self) -> Option<u64> {
        Some(self.disk_share().await?.state_bytes)
    }

    /// At its fullest the disk has each replica's state, and the draft of one more snapshot. An eighth
    /// is left for the logs. And however long those are, that draft must fit.
    async fn disk_share(&self) -> Option<DiskShare> {
        let DiskSpace { free_bytes, used_bytes, draft_bytes, cache_bytes } =
            self.disk.space().await?;
        let names = self.disk.list().await.ok()?;
        let count = names.iter().filter_map(|name| Self::shard_of(name)).count().max(1) as u64;
        let free_bytes = free_bytes.saturating_add(draft_bytes).saturating_add(cache_bytes);
        let eighth_bytes = free_bytes.saturating_add(used_bytes) / 8;
        let state_bytes = (eighth_bytes * 7 / (count + 1)).min(snapshot::largest_in(free_bytes));
        // The rest of that eighth is for what is logged while a snapshot is written.
        Some(DiskShare { state_bytes, log_bytes: eighth_bytes / count / 4 })
    }

    /// A damaged log's header, if that is intact.
    pub async fn identity(&self) -> Option<ReplicaIdentity> {
        let file = self.disk.read(&self.log_name()).await.ok()??;
        Some(ReplicaIdentity::decode(&file).ok()?.0)
    }

    /// A note that is damaged counts as lost, as it would with the whole disk.
    pub async fn load_note(&self) -> Result<Option<MembersNote>, ReplicaLoadError> {
        match self.disk.read(&self.note_name()).await?.map(|file| decode_header(&file)) {
            None | Some(Err(ReplicaLoadError::Damaged(_))) => Ok(None),
            Some(decoded) => Ok(Some(decoded?.0)),
        }
    }

    pub async fn save_note(&self, note: &MembersNote) -> io::Result<()> {
        self.disk.replace(&self.note_name(), encode_header(note)?.into()).await.map(drop)
    }

    /// Replaces the log of a replica that is not running, all at once.
    pub async fn save_log(&self, log: LogContents) -> io::Result<()> {
        log_file::LogFile::create(self, log).await.map(drop)
    }

    /// Removes the replica. The log goes first, since without it a snapshot is ignored.
    pub async fn erase(&self) -> io::Result<()> {
        self.disk.remove(&self.log_name()).await?;
        self.disk.remove(&self.snapshot_name()).await
    }
}

impl SavedReplica {
    /// The end of the log.
    pub fn last(&self) -> Option<LogId> {
        self.log.last()
    }

    /// Whether its log has lost a last write, which it may have acknowledged.
    pub fn has_gap(&self) -> bool {
        self.tail.as_ref().is_some_and(|it| it.is_torn) || self.last() < self.log.identity.owed
    }

    /// Keeps a gap known until the log has reached `floor`. The next write covers its traces.
    pub fn owe(&mut self, floor: Option<LogId>) {
        if self.has_gap() && self.last() < floor {
            (self.log.identity.owed, self.tail) = (floor, None);
        }
    }

    /// Takes the log into a new generation, and returns the id of that one's first entry, which names its
    /// voters. A log that lacks some of what comes before that gets it all from a leader.
    pub fn enter_generation(&mut self, force: &EnterGeneration) -> io::Result<LogId> {
        let max = log_file::MAX_INDEX;
        let is_sane =
            |it: &LogId| it.index < max && it.leader_id.term < force.term && force.term < max;
        let kept = force.kept().filter(is_sane);
        let index = kept.ok_or_else(|| io::Error::other("an impossible generation"))?.index + 1;
        let log_id = LogId::new(CommittedLeaderIdOf::<Types>::new(force.term), index);
        if self.last() == kept {
            let payload = EntryPayload::Membership(force.voters.clone().into());
            self.log.push(RaftEntry { log_id, payload });
        }
        let identity = &mut self.log.identity;
        (identity.forcings, identity.owed) = (force.lineage.forcings.clone(), None);
        identity.contacts = force.voters.values().cloned().collect();
        // The operator may have accepted the loss of some commits.
        self.log.committed = None;
        self.tail = None;
        Ok(log_id)
    }

    /// The newest membership, committed or not.
    pub fn members(&self) -> Membership {
        let logged = self.log.entries.iter().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(members) => Some(members),
            _ => None,
        });
        let snapped = self.snapshot.as_ref().map(|image| image.meta.last_membership.membership());
        logged.or(snapped).cloned().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests;
