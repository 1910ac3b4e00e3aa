//! The calls that get and set a file's attributes.

use super::{descriptors::file_type, functions::WasiCall, paths::last, rights};
use crate::{
    Errno, Result, WasiHost,
    fs::{FILE_TIME_NS, FsNodeId},
};

/// All mounts are one device, so a file can be moved or linked from one to another.
const DEVICE: u64 = 1;

impl<H: WasiHost> WasiCall<'_, H> {
    pub(super) async fn fd_filestat_get(&mut self, fd: u32, stat: u32) -> Result<()> {
        let it = self.process.descriptors.get(fd)?;
        match (it.is_stream(), it.node) {
            (true, _) => Ok(self.memory.put_words(stat, &[0; 8])?),
            (false, node) => self.stat(node, stat),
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
        let node = self.find(fd, rights::STAT, (path, len), last(lookup)).await?;
        self.stat(node, stat)
    }

    fn stat(&mut self, id: FsNodeId, stat: u32) -> Result<()> {
        let size = self.process.fs.size(self.host, id)?;
        let node = &self.process.fs[id];
        let kind = file_type(Some(node.kind()));
        let links = node.links.into();
        let accessed = node.accessed_ns;
        let modified = node.modified_ns;
        let record = [DEVICE, node.inode, kind, links, size, accessed, modified, FILE_TIME_NS];
        Ok(self.memory.put_words(stat, &record)?)
    }

    pub(super) async fn fd_filestat_set_times(
        &mut self,
        fd: u32,
        accessed: u64,
        modified: u64,
        flags: u32,
    ) -> Result<()> {
        let node = self.process.descriptors.get(fd)?.node;
        self.set_times(node, accessed, modified, flags)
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
        let node = self.find(fd, rights::SET_TIMES, (path, len), last(lookup)).await?;
        self.set_times(node, accessed, modified, flags)
    }

    /// Sets a node's times, which last only as long as the attempt, since a tree stores none.
    /// Setting a time to "now" always gives the same constant, so that touching a file reveals
    /// nothing of the clock.
    fn set_times(&mut self, id: FsNodeId, accessed: u64, modified: u64, flags: u32) -> Result<()> {
        let new_time = |bits, given, old| match bits {
            0b00 => Ok(old),
            0b01 => Ok(given),
            0b10 => Ok(FILE_TIME_NS),
            _ => Err(Errno::Inval),
        };
        let node = &mut self.process.fs[id];
        (node.accessed_ns, node.modified_ns) = (
            new_time(flags & 0b11, accessed, node.accessed_ns)?,
            new_time(flags >> 2, modified, node.modified_ns)?,
        );
        Ok(())
    }
}
