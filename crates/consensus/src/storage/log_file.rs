//! The log's file: a header, then one frame of records for each fsync.
//!
//! Nothing is written past a frame until that frame is fsynced, and then a *seal* is: an empty
//! frame, which the next real one overwrites. So a bad frame with any frame after it was once
//! durable and has been damaged, while one with nothing after it is a write that was cut short.
//!
//! A power loss can take the seal, and damage to the last frame then looks like a torn write. The
//! replica gets that frame back from the others, as it would after any loss of its disk's latest
//! writes. A shard's only replica has nobody to ask, so it fsyncs the seal too.
//!
//! Each frame is fsynced with an *end mark* where its seal will be. So a log that ends in neither has
//! lost a write, even if that has turned to zeros, and a forced recovery does not count on it.

use std::{borrow::Cow, collections::VecDeque, io};

use bytes::Bytes;
use kiln_types::ShardIdentity;
use openraft::{LogIdOptionExt, raft::AppendEntriesRequest};
use serde::{Deserialize, Serialize};

use super::{
    ReplicaFiles, ReplicaLoadError, damaged, encode_header,
    eras::{Commit, Era, Eras, Outline},
    frame, split_header,
};
use crate::{
    DiskFile, LazyBytes, NewFile,
    config::BATCH_BYTES,
    lineage::{Forcing, Lineage},
    raft::{LogId, RaftEntry, RaftMember, ReplicaId, Types, Vote, entry_bytes},
};

/// No real log gets this far, and Raft panics if an index overflows.
pub(super) const MAX_INDEX: u64 = u64::MAX / 2;

/// The first file format whose frames have end marks.
const MARKED_VERSION: u32 = 9;

/// With the largest entry and a batch, this still fits in a message.
const PARTED_BYTES: usize = 3 * BATCH_BYTES;

pub(super) fn index_too_high() -> io::Error {
    io::Error::other("an impossible index in the log")
}

/// Which replica a log belongs to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ReplicaIdentity {
    pub id: ReplicaId,
    pub shard: ShardIdentity,
    /// Whom to ask about the shard while the log names no members.
    pub contacts: Vec<RaftMember>,
    /// How many replicas the shard was bootstrapped with.
    pub planned_count: usize,
    /// See [`Lineage::forcings`].
    pub forcings: Vec<Forcing>,
    /// Its floor when it last found that it had lost a write. Until the log reaches this, a forced
    /// recovery cannot count on it.
    pub owed: Option<LogId>,
}

impl ReplicaIdentity {
    /// The header of the log in `file`, and the offset of what follows it.
    pub(super) fn decode(file: &[u8]) -> Result<(Self, usize), ReplicaLoadError> {
        let identity = |version, header| match version {
            7 => postcard::from_bytes(header).map(Self::from_format_7),
            _ => postcard::from_bytes(header),
        };
        let (version, header, end) = split_header(file)?;
        Ok((identity(version, header).map_err(damaged)?, end))
    }

    /// A replica's contacts were the shard's voters when it was made.
    fn from_format_7((id, shard, contacts): (ReplicaId, ShardIdentity, Vec<RaftMember>)) -> Self {
        Self {
            id,
            shard,
            planned_count: contacts.len(),
            contacts,
            forcings: Vec::new(),
            owed: None,
        }
    }

    pub fn lineage(&self) -> Lineage {
        Lineage { origin: self.shard.origin, forcings: self.forcings.clone() }
    }

    #[cfg(test)]
    pub fn for_tests(id: ReplicaId) -> Self {
        Self::from_format_7((id, ShardIdentity { shard_count: 1, origin: id }, Vec::new()))
    }
}

/// One change to a log.
#[derive(Serialize, Deserialize)]
pub(super) enum LogRecord<'a> {
    Vote(Vote),
    Append(Cow<'a, RaftEntry>),
    /// Drops the entries from this index on.
    Truncate(u64),
    /// Drops the entries up to and including this one.
    Purge(LogId),
    /// The entries up to and including this one have committed.
    Commit(LogId),
    /// The eras of the entries that have been purged.
    Eras(Eras),
}

impl LogRecord<'_> {
    pub fn encode(&self, records: &mut Vec<u8>) -> io::Result<()> {
        postcard::to_io(self, records).map(drop).map_err(io::Error::other)
    }
}

/// The state of a log: the result of applying all its records.
#[derive(Clone)]
pub(crate) struct LogContents {
    pub identity: ReplicaIdentity,
    pub vote: Option<Vote>,
    pub purged: Option<LogId>,
    /// The latest entry that it knows to have committed.
    pub committed: Option<LogId>,
    pub entries: VecDeque<RaftEntry>,
    pub(super) eras: Eras,
    /// Those of the leader whose snapshot is about to take the log's place. They are not saved.
    pub(super) offered_eras: Option<Eras>,
}

impl LogContents {
    pub fn new(identity: ReplicaIdentity) -> Self {
        let (vote, purged, committed, entries, eras, offered_eras) = Default::default();
        Self { identity, vote, purged, committed, entries, eras, offered_eras }
    }

    pub fn last(&self) -> Option<LogId> {
        self.entries.back().map(|entry| entry.log_id).or(self.purged)
    }

    /// How many of the entries come before `index`.
    pub(super) fn count_before(&self, index: u64) -> usize {
        let count = index.saturating_sub(self.purged.next_index());
        count.min(self.entries.len() as u64) as usize
    }

    pub(super) fn holds(&self, id: LogId) -> bool {
        let entry = self.entries.get(self.count_before(id.index));
        self.purged == Some(id) || entry.is_some_and(|entry| entry.log_id == id)
    }

    /// Whether it has the entry `id`, or has purged one that may have been it.
    fn reaches(&self, id: LogId) -> bool {
        self.holds(id) || self.purged.is_some_and(|it| id.index < it.index && id < it)
    }

    /// Whether it has `commit`, as far as it can tell of one whose era is forgotten.
    pub(super) fn has_commit(&self, Commit { entry, era }: Commit) -> bool {
        self.reaches(entry) && !self.eras.differ_at(entry.index, era)
    }

    /// [`Self::committed`], which is ahead of the log while a snapshot is being installed.
    pub fn last_commit(&self) -> Option<Commit> {
        let entry = self.committed?;
        Some(Commit { entry, era: self.eras.at(entry.index).filter(|_| self.reaches(entry)) })
    }

    /// Whether a leader's `append`, or the `outline` of its log, has another history than this log's commits.
    pub(super) fn contradicts(
        &self,
        append: &AppendEntriesRequest<Types>,
        outline: Option<&Outline>,
    ) -> bool {
        let committed = self.purged.next_index()..self.committed.next_index();
        let is_displaced = |id: LogId| committed.contains(&id.index) && !self.holds(id);
        let is_twin = |it: &RaftEntry| {
            let era = Era::of_leadership(it).filter(|_| self.reaches(it.log_id));
            era.is_some() && self.eras.differ_at(it.log_id.index, era)
        };
        let has_parted = |Outline { eras, last_index }: &Outline| {
            let index =
                self.last_commit().filter(|it| it.era.is_some())?.entry.index.min(*last_index);
            Some(self.eras.differ_at(index, eras.at(index)))
        };
        append.prev_log_id.is_some_and(is_displaced)
            || append.entries.iter().any(|it| is_displaced(it.log_id) || is_twin(it))
            || outline.and_then(has_parted) == Some(true)
    }

    pub(super) fn push(&mut self, entry: RaftEntry) {
        self.eras.append(self.last(), &entry);
        self.entries.push_back(entry);
    }

    /// A batch of the entries that come after `last`, the end of another log, and the id before them. If
    /// the two logs have parted, it begins up to [`PARTED_BYTES`] earlier.
    pub fn continuation_of(&self, last: Option<LogId>) -> (Option<LogId>, Vec<RaftEntry>) {
        let within = |mut left_bytes: usize| {
            move |entry: &&RaftEntry| {
                left_bytes = left_bytes.saturating_sub(entry_bytes(entry));
                left_bytes > 0
            }
        };
        let next = self.entries.partition_point(|it| Some(it.log_id) <= last);
        let earlier_bytes = if last.is_none_or(|it| self.holds(it)) { 0 } else { PARTED_BYTES };
        let start =
            next - self.entries.range(..next).rev().take_while(within(earlier_bytes)).count();
        let more = self.entries.range(next..).skip(1).take_while(within(BATCH_BYTES)).count();
        let before = self.entries.range(..start).next_back().map(|it| it.log_id).or(self.purged);
        (before, self.entries.range(start..).take(next - start + 1 + more).cloned().collect())
    }

    /// Makes this a log that has `entries`, which follow `before`. It is of no use after a failure.
    pub fn splice(&mut self, before: Option<LogId>, entries: Vec<RaftEntry>) -> Option<()> {
        let shared = entries.iter().map(|it| it.log_id).rfind(|&it| self.holds(it)).or(before);
        shared.map_or(self.purged.is_none(), |it| self.holds(it)).then_some(())?;
        self.apply(LogRecord::Truncate(shared.next_index())).ok()?;
        let mut new = entries.into_iter().filter(|it| Some(it.log_id) > shared);
        new.try_for_each(|entry| self.apply(LogRecord::Append(Cow::Owned(entry))).ok())
    }

    pub(super) fn apply(&mut self, record: LogRecord) -> io::Result<()> {
        match record {
            LogRecord::Vote(vote) => self.vote = Some(vote),
            LogRecord::Append(entry) if entry.log_id.index != self.last().next_index() => {
                return Err(io::Error::other("a gap in the log"));
            }
            LogRecord::Append(entry) if entry.log_id.index > MAX_INDEX => {
                return Err(index_too_high());
            }
            LogRecord::Purge(id) if id.index > MAX_INDEX => return Err(index_too_high()),
            LogRecord::Truncate(index) if index < self.committed.next_index() => {
                return Err(io::Error::other("it refuses to drop entries that have committed"));
            }
            LogRecord::Commit(id) => self.committed = self.committed.max(Some(id)),
            LogRecord::Append(entry) => self.push(entry.into_owned()),
            LogRecord::Truncate(index) => {
                self.eras.truncate(index.max(self.purged.next_index()));
                self.entries.truncate(self.count_before(index));
            }
            LogRecord::Eras(eras) => self.eras = eras,
            LogRecord::Purge(id) => drop(self.purge(id)),
        }
        Ok(())
    }

    /// Takes out the entries up to and including `id`.
    pub(super) fn purge(&mut self, id: LogId) -> VecDeque<RaftEntry> {
        if Some(id) > self.purged && !self.holds(id) {
            self.eras.replace_through(id, self.offered_eras.take());
        }
        let kept = self.entries.split_off(self.count_before(id.index.saturating_add(1)));
        self.purged = self.purged.max(Some(id));
        std::mem::replace(&mut self.entries, kept)
    }

    /// Writes a header, one frame and a seal.
    fn encode(&self, out: &mut dyn io::Write) -> io::Result<()> {
        let mut records = Vec::new();
        let start = [
            self.vote.map(LogRecord::Vote),
            self.purged.map(LogRecord::Purge),
            self.purged.map(|it| LogRecord::Eras(self.eras.through(it))),
            self.committed.map(LogRecord::Commit),
        ];
        let entries = self.entries.iter().map(|entry| LogRecord::Append(Cow::Borrowed(entry)));
        start.into_iter().flatten().chain(entries).try_for_each(|it| it.encode(&mut records))?;

        let header = encode_header(&self.identity)?;
        let body = frame::encode(self.identity.id, header.len(), &records)?;
        let seal = frame::encode(self.identity.id, header.len() + body.len(), &[])?;
        [header, body, seal].iter().try_for_each(|part| out.write_all(part))
    }

    pub(super) fn decode(file: &[u8]) -> Result<(Self, Tail), ReplicaLoadError> {
        let (identity, mut offset) = ReplicaIdentity::decode(file)?;
        let salt = identity.id;
        let (mut contents, mut last) = (Self::new(identity), (offset, &[][..]));
        while let Some((mut records, end)) = frame::decode(salt, offset, file) {
            last = (offset, records);
            while !records.is_empty() {
                let (record, rest) = postcard::take_from_bytes(records).map_err(damaged)?;
                contents.apply(record).map_err(damaged)?;
                records = rest;
            }
            offset = end;
        }
        if frame::any_after(salt, offset, file) {
            return Err(damaged(format!("the log fails its checksum at byte {offset}")));
        }
        // A frame takes the place of the seal before it, so what follows a seal was never durable.
        let (rest, has_marks) = (&file[offset..], split_header(file)?.0 >= MARKED_VERSION);
        let is_torn = !last.1.is_empty()
            && !rest.starts_with(&frame::end_mark(salt, offset))
            && (has_marks || rest.iter().any(|&byte| byte != 0));
        if is_torn {
            tracing::warn!(
                offset,
                "dropping a write that is unfinished or damaged from the end of a log"
            );
        }
        Ok((contents, Tail { offset: last.0, records: last.1.to_vec(), is_torn }))
    }
}

/// The last sound frame of a log's file, which is usually a seal. Every earlier frame was fsynced
/// before this one was written, so this is the only one that may be in the kernel's cache alone.
pub(crate) struct Tail {
    offset: usize,
    records: Vec<u8>,
    /// Whether another frame may have followed it.
    pub is_torn: bool,
}

/// A log's file, open for appending.
pub(super) struct LogFile {
    file: Box<dyn DiskFile>,
    salt: u64,
    end: usize,
    syncs_seal: bool,
}

impl LogFile {
    /// Writes `contents` as a new file.
    pub async fn create(files: &ReplicaFiles, contents: LogContents) -> io::Result<Self> {
        let syncs_seal = files.syncs_seals;
        let (salt, source) =
            (contents.identity.id, LazyBytes::new(move |out| contents.encode(out)));
        let NewFile { file, length_bytes } = files.disk.replace(&files.log_name(), source).await?;
        Ok(Self { file, salt, end: length_bytes as usize - frame::HEAD_BYTES, syncs_seal })
    }

    /// Reopens the file that ends in `tail`, and makes the tail and the vote in `contents` durable.
    /// The time that this takes does not grow with the log.
    pub async fn resume(
        files: &ReplicaFiles,
        contents: &LogContents,
        tail: Tail,
    ) -> io::Result<Self> {
        let NewFile { file, .. } = files.disk.reopen(&files.log_name()).await?;
        let syncs_seal = files.syncs_seals;
        let mut this = Self { file, salt: contents.identity.id, end: tail.offset, syncs_seal };
        // These are the very bytes that are there, so a crash now cannot tear a frame that was durable.
        if !tail.records.is_empty() {
            this.append(&tail.records).await?;
        }
        if let Some(vote) = contents.vote {
            let mut records = Vec::new();
            LogRecord::Vote(vote).encode(&mut records)?;
            this.append(&records).await?;
        }
        Ok(this)
    }

    /// How much of the file is durable frames.
    pub fn length_bytes(&self) -> usize {
        self.end
    }

    pub async fn append(&mut self, records: &[u8]) -> io::Result<()> {
        let frame = frame::encode(self.salt, self.end, records)?;
        let offset = self.end as u64;
        self.end += frame.len();
        let seal = frame::encode(self.salt, self.end, &[])?;
        let marked = [&frame[..], &frame::end_mark(self.salt, self.end)].concat();
        self.file.write(offset, marked.into(), seal.clone()).await?;
        if self.syncs_seal {
            self.file.write(self.end as u64, seal, Bytes::new()).await?;
        }
        Ok(())
    }
}

/// Whether `file` starts with `length_bytes` of sound frames of the replica `id`.
pub(super) async fn is_sound(file: &[u8], id: ReplicaId, length_bytes: usize) -> bool {
    let Ok((_, mut offset)) = ReplicaIdentity::decode(file) else { return false };
    while offset < length_bytes {
        let Some((_, end)) = frame::decode(id, offset, file) else { return false };
        // This runs on the control thread.
        if end / BATCH_BYTES > offset / BATCH_BYTES {
            tokio::task::yield_now().await;
        }
        offset = end;
    }
    true
}
