//! Gives nodes their times by the rule in `kiln_format::times`, and notices when a guest may have
//! compared times whose order means nothing.

use std::collections::HashMap;

use kiln_format::times::{PathKey, UNDATED_NS, time_in_row};

use super::{FileData, FileSystem, FsNodeId, NodeData};
use crate::{ClockKind, Halt, HostItem, ObjectId, WasiHost};

pub(crate) struct Times {
    table: Option<ObjectId>,
    /// Whether what is written gets the real time. Otherwise it only gets a later one than all
    /// before it, so that a result which records it can be made again.
    is_real: bool,
    /// The latest time that the guest has been shown, or that a node has been given.
    pub(crate) latest_ns: u64,
    pub(crate) usage: TimeUsage,
}

/// How a guest has used the files whose times derive from their bytes.
///
/// A compiler asks for a time in passing, as it reads a file, or to check it against a record in
/// a file that it has read. A program that picks the newer file asks first, and leaves one unread.
#[derive(Default)]
pub(crate) struct TimeUsage {
    first_asked: Option<PathKey>,
    has_asked_of_two: bool,
    has_opened: bool,
    has_read: bool,
    /// The lengths of those that it asked about before it had opened any, and has not read since.
    unread: HashMap<PathKey, u64>,
}

impl Times {
    pub(crate) fn new(table: Option<ObjectId>, has_real_clocks: bool) -> Self {
        let is_real = table.is_some() && has_real_clocks;
        Self { table, is_real, latest_ns: UNDATED_NS, usage: TimeUsage::default() }
    }

    /// The time of a change that is made now.
    pub(crate) fn next_ns(&mut self, host: &mut impl WasiHost) -> u64 {
        let real_ns = if self.is_real { host.now(ClockKind::Wall).as_nanos() as u64 } else { 0 };
        self.latest_ns = self.latest_ns.saturating_add(1).max(real_ns);
        self.latest_ns
    }
}

impl TimeUsage {
    pub(crate) fn may_have_compared(&self) -> bool {
        self.has_asked_of_two && !(self.has_read && self.unread.is_empty())
    }

    fn note_asked(&mut self, file: PathKey, len_bytes: u64) {
        self.has_asked_of_two |= *self.first_asked.get_or_insert(file) != file;
        if !self.has_opened {
            self.unread.insert(file, len_bytes);
        }
    }
}

impl FileSystem {
    /// When a node was last read, and last changed.
    pub(crate) async fn times_of(
        &mut self,
        host: &mut impl WasiHost,
        id: FsNodeId,
    ) -> Result<(u64, u64), Halt> {
        Ok(match (self[id].accessed_ns, self[id].modified_ns) {
            (Some(accessed_ns), Some(modified_ns)) => (accessed_ns, modified_ns),
            (accessed_ns, modified_ns) => {
                let stored_ns = self.stored_time_ns(host, id).await?;
                (accessed_ns.unwrap_or(stored_ns), modified_ns.unwrap_or(stored_ns))
            }
        })
    }

    async fn stored_time_ns(
        &mut self,
        host: &mut impl WasiHost,
        id: FsNodeId,
    ) -> Result<u64, Halt> {
        let path = self[id].inode;
        if let Some(table) = self.times.table
            && let Some(HostItem::Symlink(row)) = host.lookup(table, &path.name()).await?
            && let Some(time_ns) = time_in_row(&row)
        {
            self.times.latest_ns = self.times.latest_ns.max(time_ns);
            return Ok(time_ns);
        }
        let Some(blob) = self.stored_blob(id) else { return Ok(UNDATED_NS) };
        let content = host.handle(blob)?;
        self.times.usage.note_asked(path, content.len_bytes);
        Ok(path.time_of(content))
    }

    /// Dates a change to a node.
    pub(super) fn touch(&mut self, host: &mut impl WasiHost, id: FsNodeId) {
        let now_ns = self.times.next_ns(host);
        self[id].accessed_ns.get_or_insert(now_ns);
        self[id].modified_ns = Some(now_ns);
    }

    pub(crate) fn note_opened(&mut self, id: FsNodeId) {
        if self.stored_blob(id).is_some() {
            let (path, usage) = (self[id].inode, &mut self.times.usage);
            usage.has_opened = true;
            // A compiler that knows a source to be empty opens it, and has no need to read it.
            if usage.unread.get(&path) == Some(&0) {
                usage.unread.remove(&path);
            }
        }
    }

    /// Standard input has no name, and does not count.
    pub(crate) fn note_read(&mut self, id: FsNodeId) {
        if self.stored_blob(id).is_some() && self[id].origin.is_some() {
            let path = self[id].inode;
            self.times.usage.has_read = true;
            self.times.usage.unread.remove(&path);
        }
    }

    fn stored_blob(&self, id: FsNodeId) -> Option<ObjectId> {
        match self[id].body {
            NodeData::File { content: FileData::Stored(blob), .. } => Some(blob),
            _ => None,
        }
    }
}
