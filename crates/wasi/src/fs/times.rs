//! Gives nodes their times by the rule in `kiln_format::times`.

use kiln_format::times::{UNDATED_NS, time_in_row};
use kiln_types::{Failure, FailureKind};

use super::{FileData, FileSystem, FsNodeId, NodeData};
use crate::{ClockKind, Halt, HostItem, ObjectId, WasiHost};

pub(crate) struct Times {
    table: Option<ObjectId>,
    /// Whether what is written gets the real time. Otherwise it only gets a later one than all
    /// before it, so that a result which records it can be made again.
    is_real: bool,
    /// The latest time that the guest has been shown, or that a node has been given.
    pub(crate) latest_ns: u64,
    pub(crate) has_shown_derived: bool,
}

impl Times {
    pub(crate) fn new(table: Option<ObjectId>, has_real_clocks: bool) -> Self {
        let is_real = table.is_some() && has_real_clocks;
        Self { table, is_real, latest_ns: UNDATED_NS, has_shown_derived: false }
    }

    /// The time of a change that is made now.
    pub(crate) fn next_ns(&mut self, host: &mut impl WasiHost) -> u64 {
        let real_ns = if self.is_real { host.date_of_change().as_nanos() as u64 } else { 0 };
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
        if self.times.is_real && self[id].accessed_ns.or(self[id].modified_ns).is_some() {
            // To see the date of a change is to read the clock.
            host.now(ClockKind::Wall);
        }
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
            // Any other time in its place would mislead a program that compares times, as `make` does.
            let Ok(time_ns) = u64::try_from(time_ns) else {
                let message = format!(
                    "/{} is dated before 1970 or after 2554, which WASI cannot express; touch it, or \
                     use `--times content`",
                    self.first_path(id, None).unwrap_or_default()
                );
                return Err(Failure::new(FailureKind::Misuse, message).into());
            };
            self.times.latest_ns = self.times.latest_ns.max(time_ns);
            return Ok(time_ns);
        }
        let Some(blob) = self.stored_blob(id) else { return Ok(UNDATED_NS) };
        self.times.has_shown_derived = true;
        Ok(path.time_of(host.handle(blob)?))
    }

    /// Dates a change to a node.
    pub(super) fn touch(&mut self, host: &mut impl WasiHost, id: FsNodeId) {
        let now_ns = self.times.next_ns(host);
        self[id].accessed_ns.get_or_insert(now_ns);
        self[id].modified_ns = Some(now_ns);
        self[id].has_chosen_time = false;
    }

    pub(super) fn stored_blob(&self, id: FsNodeId) -> Option<ObjectId> {
        match self[id].body {
            NodeData::File { content: FileData::Stored(blob), .. } => Some(blob),
            _ => None,
        }
    }
}
