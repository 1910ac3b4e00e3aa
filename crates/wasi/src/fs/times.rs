//! Gives nodes their times by the rule in `kiln_format::times`, and notices when a guest may have
//! compared times whose order means nothing.

use std::collections::HashSet;

use kiln_format::times::{PathKey, TimeUsage, UNDATED_NS, Variant, time_in_row};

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
    known_empty: HashSet<PathKey>,
}

impl Times {
    pub(crate) fn new(table: Option<ObjectId>, has_real_clocks: bool) -> Self {
        let is_real = table.is_some() && has_real_clocks;
        let (usage, known_empty) = Default::default();
        Self { table, is_real, latest_ns: UNDATED_NS, usage, known_empty }
    }

    /// The time of a change that is made now.
    pub(crate) fn next_ns(&mut self, host: &mut impl WasiHost) -> u64 {
        let real_ns = if self.is_real { host.now(ClockKind::Wall).as_nanos() as u64 } else { 0 };
        self.latest_ns = self.latest_ns.saturating_add(1).max(real_ns);
        self.latest_ns
    }

    async fn row(&self, host: &mut impl WasiHost, name: &str) -> Result<Option<String>, Halt> {
        let Some(table) = self.table else { return Ok(None) };
        Ok(match host.lookup(table, name).await? {
            Some(HostItem::Symlink(target)) => Some(target),
            _ => None,
        })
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
        if self.times.table.is_some()
            && let Some(row) = self.times.row(host, &path.name()).await?
            && let Some(time_ns) = time_in_row(&row)
        {
            self.times.latest_ns = self.times.latest_ns.max(time_ns);
            return Ok(time_ns);
        }
        let Some(blob) = self.stored_blob(id) else { return Ok(UNDATED_NS) };
        let variant = self.times.row(host, Variant::ROW).await?.and_then(|it| Variant::in_row(&it));
        let content = host.handle(blob)?;
        self.times.usage.note_asked(path);
        if content.len_bytes == 0 {
            self.times.known_empty.insert(path);
        }
        Ok(variant.unwrap_or_default().of(path.time_of(content)))
    }

    /// Dates a change to a node.
    pub(super) fn touch(&mut self, host: &mut impl WasiHost, id: FsNodeId) {
        let now_ns = self.times.next_ns(host);
        self[id].accessed_ns.get_or_insert(now_ns);
        self[id].modified_ns = Some(now_ns);
    }

    /// A compiler that knows a source to be empty opens it, and has no need to read it.
    pub(crate) fn note_opened(&mut self, id: FsNodeId) {
        if self.times.known_empty.contains(&self[id].inode) {
            self.note_read(id);
        }
    }

    /// Standard input has no name, and does not count.
    pub(crate) fn note_read(&mut self, id: FsNodeId) {
        if self.stored_blob(id).is_some() && self[id].origin.is_some() {
            let path = self[id].inode;
            self.times.usage.note_read(path);
        }
    }

    pub(super) fn stored_blob(&self, id: FsNodeId) -> Option<ObjectId> {
        match self[id].body {
            NodeData::File { content: FileData::Stored(blob), .. } => Some(blob),
            _ => None,
        }
    }
}
