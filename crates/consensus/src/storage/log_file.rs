//! The log's file: a header, then one frame of records for each fsync.
//!
//! Nothing is written past a frame until that frame is fsynced, and then a *seal* is: an empty
//! frame, which the next real one overwrites. So a bad frame with any frame after it was once
//! durable and has been damaged, while one with nothing after it is a write that was cut short.

use std::{borrow::Cow, collections::VecDeque, io};

use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};

use super::{Files, LoadError, damaged, decode_header, encode_header, frame};
use crate::{
    DiskFile, NewFile, Source,
    raft::{Entry, LogId, Member, ReplicaId, Vote},
};

/// Which replica a log belongs to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub id: ReplicaId,
    /// Whom to ask about the shard while the log names no members.
    pub contacts: Vec<Member>,
}

/// One change to a log.
#[derive(Serialize, Deserialize)]
pub(super) enum Record<'a> {
    Vote(Vote),
    Append(Cow<'a, Entry>),
    /// Drops the entries from this index on.
    Truncate(u64),
    /// Drops the entries up to and including this one.
    Purge(LogId),
}

impl Record<'_> {
    pub fn encode(&self, records: &mut Vec<u8>) -> io::Result<()> {
        postcard::to_io(self, records).map(drop).map_err(io::Error::other)
    }
}

/// What a log's records add up to.
#[derive(Clone)]
pub(crate) struct Contents {
    pub identity: Identity,
    pub vote: Option<Vote>,
    pub purged: Option<LogId>,
    pub entries: VecDeque<Entry>,
}

impl Contents {
    pub fn new(identity: Identity) -> Self {
        Self { identity, vote: None, purged: None, entries: VecDeque::new() }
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

    pub(super) fn apply(&mut self, record: Record) -> io::Result<()> {
        match record {
            Record::Vote(vote) => self.vote = Some(vote),
            Record::Append(entry) if entry.log_id.index != self.last().next_index() => {
                return Err(io::Error::other("a gap in the log"));
            }
            Record::Append(entry) => self.entries.push_back(entry.into_owned()),
            Record::Truncate(index) => self.entries.truncate(self.count_before(index)),
            Record::Purge(id) => drop(self.purge(id)),
        }
        Ok(())
    }

    /// Takes out the entries up to and including `id`.
    pub(super) fn purge(&mut self, id: LogId) -> VecDeque<Entry> {
        let kept = self.entries.split_off(self.count_before(id.index.saturating_add(1)));
        self.purged = self.purged.max(Some(id));
        std::mem::replace(&mut self.entries, kept)
    }

    /// Writes a header, one frame and a seal.
    fn encode(&self, out: &mut dyn io::Write) -> io::Result<()> {
        let mut records = Vec::new();
        let start = [self.vote.map(Record::Vote), self.purged.map(Record::Purge)];
        let entries = self.entries.iter().map(|entry| Record::Append(Cow::Borrowed(entry)));
        start.into_iter().flatten().chain(entries).try_for_each(|it| it.encode(&mut records))?;

        let header = encode_header(&self.identity)?;
        let body = frame::encode(self.identity.id, header.len(), &records)?;
        let seal = frame::encode(self.identity.id, header.len() + body.len(), &[])?;
        [header, body, seal].iter().try_for_each(|part| out.write_all(part))
    }

    pub(super) fn decode(file: &[u8]) -> Result<Self, LoadError> {
        let (identity, mut offset) = decode_header::<Identity>(file)?;
        let salt = identity.id;
        let mut contents = Self::new(identity);
        while let Some((mut records, end)) = frame::decode(salt, offset, file) {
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
        if file[offset..].iter().any(|&byte| byte != 0) {
            tracing::warn!(offset, "dropping an unfinished write from the end of a log");
        }
        Ok(contents)
    }
}

/// A log's file, open for appending.
pub(super) struct LogFile {
    file: Box<dyn DiskFile>,
    salt: u64,
    end: usize,
}

impl LogFile {
    /// Writes `contents` as a new file. An old one is never appended to: after a crash or a failed
    /// fsync, some of what can be read from it may be only in the kernel's cache.
    pub async fn create(files: &Files, contents: Contents) -> io::Result<Self> {
        let (salt, source) = (contents.identity.id, Source::new(move |out| contents.encode(out)));
        let NewFile { file, length_bytes } = files.disk.replace(&files.log_name(), source).await?;
        Ok(Self { file, salt, end: length_bytes as usize - frame::HEAD_BYTES })
    }

    pub async fn append(&mut self, records: &[u8]) -> io::Result<()> {
        let frame = frame::encode(self.salt, self.end, records)?;
        let offset = self.end as u64;
        self.end += frame.len();
        self.file.write(offset, frame, frame::encode(self.salt, self.end, &[])?).await
    }
}
