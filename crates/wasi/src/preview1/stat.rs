//! The calls that get and set a file's attributes.
//!
//! WASI has no permissions, and Python's tasks need them. So a record has the mode in the padding after
//! its type, and a flag that WASI does not define sets it. `crates/python/guest/modes.c` uses both.

use kiln_format::times::UNDATED_NS;

use super::{
    descriptors::{DescriptorKind, file_type},
    devices::DEVICE_TYPE,
    functions::WasiCall,
    paths::last,
    rights,
};
use crate::{Errno, Result, WasiHost, fs::FsNodeId};

/// How far after a record's type its mode is.
const MODE_OFFSET_BYTES: u32 = 2;
/// With just this flag, a call that sets times sets the mode, to the value of the first time.
const SETS_MODE: u32 = 1 << 15;
/// All mounts are one device, so a file can be moved or linked from one to another.
const DEVICE: u64 = 1;
/// What `stat` says of anything in `/dev`.
const DEVICE_STAT: [u64; 8] =
    [DEVICE + 1, 1, DEVICE_TYPE, 1, 0, UNDATED_NS, UNDATED_NS, UNDATED_NS];

impl<H: WasiHost> WasiCall<'_, H> {
    pub(super) async fn fd_filestat_get(&mut self, fd: u32, stat: u32) -> Result<()> {
        let it = self.process.descriptors.get(fd)?;
        match (&it.target, it.node) {
            (DescriptorKind::Input { .. } | DescriptorKind::Output, _) => {
                Ok(self.memory.put_words(stat, &[0; 8])?)
            }
            (DescriptorKind::Device(_), _) => Ok(self.memory.put_words(stat, &DEVICE_STAT)?),
            (_, node) => self.stat(node, stat).await,
        }
    }

    pub(super) async fn path_filestat_get(
        &mut self,
        fd: u32,
        lookup: u32,
        path: u32,
        len: u32,
        stat: u32,
    ) -> Result<()> {
        if self.device_at(fd, (path, len)).await?.is_some() {
            return Ok(self.memory.put_words(stat, &DEVICE_STAT)?);
        }
        self.make_device_folder_if_at(fd, (path, len)).await?;
        let node = self.find(fd, rights::STAT, (path, len), last(lookup)).await?;
        self.stat(node, stat).await
    }

    async fn stat(&mut self, id: FsNodeId, stat: u32) -> Result<()> {
        let size = self.process.fs.size(self.host, id)?;
        let (accessed, modified) = self.process.fs.times_of(self.host, id).await?;
        let node = &self.process.fs[id];
        let kind = file_type(Some(node.kind())) | u64::from(node.mode()) << (8 * MODE_OFFSET_BYTES);
        let links = node.links.into();
        let record = [DEVICE, node.inode.0, kind, links, size, accessed, modified, modified];
        Ok(self.memory.put_words(stat, &record)?)
    }

    pub(super) async fn fd_filestat_set_times(
        &mut self,
        fd: u32,
        accessed: u64,
        modified: u64,
        flags: u32,
    ) -> Result<()> {
        let it = self.process.descriptors.get(fd)?;
        match (&it.target, it.node) {
            (DescriptorKind::Device(_), _) => Ok(()),
            (_, node) => self.set_times(node, accessed, modified, flags),
        }
    }

    pub(super) async fn path_filestat_set_times(
        &mut self,
        fd: u32,
        lookup: u32,
        path: u32,
        len: u32,
        accessed: u64,
        modified: u64,
        flags: u32,
    ) -> Result<()> {
        if self.device_at(fd, (path, len)).await?.is_some() {
            return Ok(());
        }
        let node = self.find(fd, rights::SET_TIMES, (path, len), last(lookup)).await?;
        self.set_times(node, accessed, modified, flags)
    }

    /// Sets a node's times, which last only as long as the attempt, since a tree stores none.
    fn set_times(&mut self, id: FsNodeId, accessed: u64, modified: u64, flags: u32) -> Result<()> {
        if flags == SETS_MODE {
            self.process.fs[id].set_mode(accessed as u16 & 0o7777);
            return Ok(());
        }
        let now_ns = self.process.fs.times.next_ns(self.host);
        let new_time = |bits, given, old| match bits {
            0b00 => Ok(old),
            0b01 => Ok(Some(given)),
            0b10 => Ok(Some(now_ns)),
            _ => Err(Errno::Inval),
        };
        let node = &mut self.process.fs[id];
        (node.accessed_ns, node.modified_ns) = (
            new_time(flags & 0b11, accessed, node.accessed_ns)?,
            new_time(flags >> 2, modified, node.modified_ns)?,
        );
        if flags >> 2 != 0 {
            node.has_chosen_time = flags >> 2 == 0b01;
        }
        Ok(())
    }
}
