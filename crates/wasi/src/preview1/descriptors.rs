//! The table of file descriptors, and the calls that only look at it or change it.

use std::collections::BTreeSet;

use super::{
    Process,
    devices::{DEVICE_TYPE, Device},
    functions::WasiCall,
    rights,
};
use crate::{
    Errno, Result, WasiHost,
    fs::{DirEntry, FileType, FsNodeId, PathBase},
};

const MAX_DESCRIPTORS: usize = 1 << 16;

pub(super) const APPEND: u16 = 1;
const ALL_FLAGS: u32 = 0b11111;

pub(super) struct Descriptor {
    pub(super) node: FsNodeId,
    pub(super) target: DescriptorKind,
    pub(super) position: u64,
    pub(super) flags: u16,
    pub(super) rights: u64,
    pub(super) inherited_rights: u64,
}

pub(super) enum DescriptorKind {
    /// Standard input. Like the other two streams, it looks like a pipe.
    Input {
        is_withheld: bool,
    },
    /// Standard output or standard error.
    Output,
    File,
    Device(Device),
    Folder {
        preopened_as: Option<String>,
        /// The folder's entries as they were when the guest last began to read it. A `readdir`
        /// cookie is an index into this.
        listing: Vec<DirEntry>,
    },
}

#[derive(Default)]
pub(super) struct Descriptors {
    table: Vec<Option<Descriptor>>,
    free: BTreeSet<u32>,
}

impl Descriptor {
    /// Makes a descriptor with every right that makes sense for its kind.
    pub(super) fn new(node: FsNodeId, target: DescriptorKind) -> Self {
        let (rights, inherited_rights) = match target {
            DescriptorKind::Input { .. } => (rights::OF_INPUT, 0),
            DescriptorKind::Output => (rights::OF_OUTPUT, 0),
            // A device can seek, which is how the C library tells it from a terminal.
            DescriptorKind::File | DescriptorKind::Device(_) => (rights::OF_FILE, 0),
            DescriptorKind::Folder { .. } => (rights::OF_FOLDER, rights::ALL),
        };
        Self { node, target, position: 0, flags: 0, rights, inherited_rights }
    }

    pub(super) fn is_stream(&self) -> bool {
        matches!(self.target, DescriptorKind::Input { .. } | DescriptorKind::Output)
    }

    fn size_bytes(&self) -> u64 {
        2 * size_of::<Self>() as u64
            + match &self.target {
                DescriptorKind::Folder { listing, .. } => listing_bytes(listing),
                _ => 0,
            }
    }
}

/// Preview 1's number for a kind of node. A stream has none, and is `unknown` as a pipe is.
pub(super) fn file_type(kind: Option<FileType>) -> u64 {
    match kind {
        None => 0,
        Some(FileType::Folder) => 3,
        Some(FileType::File) => 4,
        Some(FileType::Symlink) => 7,
    }
}

pub(super) fn listing_bytes(listing: &[DirEntry]) -> u64 {
    listing.iter().map(|entry| (size_of::<DirEntry>() + entry.name.len()) as u64).sum()
}

impl Descriptors {
    pub(super) fn get(&mut self, fd: u32) -> Result<&mut Descriptor, Errno> {
        self.table.get_mut(fd as usize).and_then(Option::as_mut).ok_or(Errno::Badf)
    }

    /// A descriptor of a file or a stream that has all of `rights`.
    pub(super) fn with_rights(&mut self, fd: u32, rights: u64) -> Result<&mut Descriptor, Errno> {
        let descriptor = self.get(fd)?;
        let is_folder = matches!(descriptor.target, DescriptorKind::Folder { .. });
        (!is_folder && descriptor.rights & rights == rights)
            .then_some(descriptor)
            .ok_or(Errno::Badf)
    }

    /// Like [`Self::with_rights`], but the descriptor must be of a file.
    pub(super) fn seekable(&mut self, fd: u32, rights: u64) -> Result<&mut Descriptor, Errno> {
        let descriptor = self.with_rights(fd, rights)?;
        (!descriptor.is_stream()).then_some(descriptor).ok_or(Errno::Spipe)
    }

    /// Where paths relative to `fd` start, if it has all of `rights`.
    pub(super) fn base(&mut self, fd: u32, rights: u64) -> Result<PathBase, Errno> {
        match self.get(fd)? {
            Descriptor { target: DescriptorKind::Folder { .. }, rights: held, .. }
                if rights & !*held != 0 =>
            {
                Err(Errno::Notcapable)
            }
            Descriptor { node, target: DescriptorKind::Folder { preopened_as, .. }, .. } => {
                Ok(PathBase { folder: *node, may_leave: preopened_as.is_some() })
            }
            _ => Err(Errno::Notdir),
        }
    }

    pub(super) fn check_room(&self) -> Result<(), Errno> {
        (self.table.len() - self.free.len() < MAX_DESCRIPTORS).then_some(()).ok_or(Errno::Mfile)
    }

    fn preopened_as(&mut self, fd: u32) -> Result<&str, Errno> {
        match &self.get(fd)?.target {
            DescriptorKind::Folder { preopened_as: Some(path), .. } => Ok(path),
            _ => Err(Errno::Badf),
        }
    }
}

impl Process {
    /// Gives the descriptor the lowest free number.
    pub(super) fn open(&mut self, host: &mut impl WasiHost, descriptor: Descriptor) -> Result<u32> {
        self.descriptors.check_room()?;
        self.fs.account.charge(host, descriptor.size_bytes())?;
        self.fs.open(descriptor.node);
        let Descriptors { table, free } = &mut self.descriptors;
        let fd = free.pop_first().unwrap_or_else(|| {
            table.push(None);
            table.len() as u32 - 1
        });
        table[fd as usize] = Some(descriptor);
        Ok(fd)
    }

    fn close(&mut self, fd: u32) -> Result<(), Errno> {
        let descriptor = self.descriptors.table.get_mut(fd as usize).and_then(Option::take);
        let descriptor = descriptor.ok_or(Errno::Badf)?;
        self.descriptors.free.insert(fd);
        self.fs.account.release(descriptor.size_bytes());
        self.fs.close(descriptor.node);
        Ok(())
    }
}

pub(super) fn descriptor_flags(flags: u32) -> Result<u16, Errno> {
    (flags & !ALL_FLAGS == 0).then_some(flags as u16).ok_or(Errno::Inval)
}

impl<H: WasiHost> WasiCall<'_, H> {
    pub(super) async fn fd_close(&mut self, fd: u32) -> Result<()> {
        Ok(self.process.close(fd)?)
    }

    pub(super) async fn fd_renumber(&mut self, fd: u32, to: u32) -> Result<()> {
        self.process.descriptors.get(fd)?;
        self.process.descriptors.get(to)?;
        if fd != to {
            self.process.descriptors.table.swap(fd as usize, to as usize);
            self.process.close(fd)?;
        }
        Ok(())
    }

    pub(super) async fn fd_fdstat_get(&mut self, fd: u32, stat: u32) -> Result<()> {
        let it = self.process.descriptors.get(fd)?;
        let kind = match it.target {
            DescriptorKind::Device(_) => DEVICE_TYPE,
            _ => file_type((!it.is_stream()).then(|| self.process.fs[it.node].kind())),
        };
        let type_and_flags = kind | u64::from(it.flags) << 16;
        Ok(self.memory.put_words(stat, &[type_and_flags, it.rights, it.inherited_rights])?)
    }

    pub(super) async fn fd_fdstat_set_flags(&mut self, fd: u32, flags: u32) -> Result<()> {
        self.process.descriptors.get(fd)?.flags = descriptor_flags(flags)?;
        Ok(())
    }

    pub(super) async fn fd_fdstat_set_rights(
        &mut self,
        fd: u32,
        rights: u64,
        inherited: u64,
    ) -> Result<()> {
        let it = self.process.descriptors.get(fd)?;
        if rights & !it.rights != 0 || inherited & !it.inherited_rights != 0 {
            return Err(Errno::Notcapable.into());
        }
        (it.rights, it.inherited_rights) = (rights, inherited);
        Ok(())
    }

    pub(super) async fn fd_prestat_get(&mut self, fd: u32, stat: u32) -> Result<()> {
        let len = self.process.descriptors.preopened_as(fd)?.len() as u64;
        Ok(self.memory.put_words(stat, &[len << 32])?)
    }

    pub(super) async fn fd_prestat_dir_name(
        &mut self,
        fd: u32,
        buffer: u32,
        len: u32,
    ) -> Result<()> {
        match self.process.descriptors.preopened_as(fd)? {
            path if path.len() > len as usize => Err(Errno::Nametoolong.into()),
            path => Ok(self.memory.put(buffer, path.as_bytes())?),
        }
    }

    /// Nothing is durable until the task's result is, so there is nothing to do.
    pub(super) async fn fd_sync(&mut self, fd: u32) -> Result<()> {
        Ok(self.process.descriptors.get(fd).map(drop)?)
    }

    pub(super) async fn fd_datasync(&mut self, fd: u32) -> Result<()> {
        self.fd_sync(fd).await
    }

    pub(super) async fn fd_advise(&mut self, fd: u32, _: u64, _: u64, advice: u32) -> Result<()> {
        const LAST_ADVICE: u32 = 5;
        self.process.descriptors.seekable(fd, 0)?;
        Ok((advice <= LAST_ADVICE).then_some(()).ok_or(Errno::Inval)?)
    }

    /// No descriptor is ever a socket.
    pub(super) async fn sock_shutdown(&mut self, fd: u32, _how: u32) -> Result<()> {
        self.process.descriptors.get(fd)?;
        Err(Errno::Notsock.into())
    }

    pub(super) async fn sock_accept(&mut self, fd: u32, _: u32, _: u32) -> Result<()> {
        self.sock_shutdown(fd, 0).await
    }

    pub(super) async fn sock_send(
        &mut self,
        fd: u32,
        _: u32,
        _: u32,
        _: u32,
        _: u32,
    ) -> Result<()> {
        self.sock_shutdown(fd, 0).await
    }

    pub(super) async fn sock_recv(
        &mut self,
        fd: u32,
        _: u32,
        _: u32,
        _: u32,
        _: u32,
        _: u32,
    ) -> Result<()> {
        self.sock_shutdown(fd, 0).await
    }
}
