//! The calls that open, make, link, move and remove by path.

use super::{
    descriptors::{Descriptor, DescriptorKind, descriptor_flags},
    functions::WasiCall,
    memory::GuestSlice,
    rights,
};
use crate::{
    Errno, Result, WasiHost,
    fs::{FileType, FinalSymlink, FolderData, FsNodeId, NodeData, ResolvedPath},
};

const CREATE: u32 = 1;
const DIRECTORY: u32 = 2;
const EXCLUSIVE: u32 = 4;
const TRUNCATE: u32 = 8;

pub(super) fn last(lookup_flags: u32) -> FinalSymlink {
    if lookup_flags & 1 == 0 { FinalSymlink::Keep } else { FinalSymlink::Follow }
}

impl<H: WasiHost> WasiCall<'_, H> {
    pub(super) async fn find(
        &mut self,
        fd: u32,
        needs: u64,
        path: GuestSlice,
        last: FinalSymlink,
    ) -> Result<FsNodeId> {
        let resolved = self.resolve(fd, needs, path, last).await?;
        Ok(self.process.fs.existing(&resolved)?)
    }

    async fn resolve(
        &mut self,
        fd: u32,
        needs: u64,
        path: GuestSlice,
        last: FinalSymlink,
    ) -> Result<ResolvedPath> {
        let base = self.process.descriptors.base(fd, needs)?;
        let path = self.memory.path(path)?;
        self.process.fs.resolve(self.host, base, path, last).await
    }

    pub(super) async fn path_open(
        &mut self,
        fd: u32,
        lookup: u32,
        path: u32,
        len: u32,
        how: u32,
        rights: u64,
        _inherited: u64,
        flags: u32,
        opened: u32,
    ) -> Result<()> {
        let flags = descriptor_flags(flags)?;
        let has = |wanted| how & wanted == wanted;
        if has(CREATE | DIRECTORY) {
            return Err(Errno::Inval.into());
        }
        // Checked first, so that a call that fails has no effect.
        self.memory.bytes((opened, 4))?;
        self.process.descriptors.check_room()?;
        if let Some(device) = self.device_at(fd, (path, len)).await? {
            if has(CREATE | EXCLUSIVE) || has(DIRECTORY) {
                return Err(if has(DIRECTORY) { Errno::Notdir } else { Errno::Exist }.into());
            }
            let fd = self.open_device(device)?;
            return Ok(self.memory.put_u32(opened, fd)?);
        }
        let last = if has(CREATE | EXCLUSIVE) { FinalSymlink::Name } else { last(lookup) };
        let only_if = |how, right| if has(how) { right } else { 0 };
        let needs = rights::OPEN
            | only_if(CREATE, rights::CREATE_FILE)
            | only_if(TRUNCATE, rights::TRUNCATE);
        let resolved = self.resolve(fd, needs, (path, len), last).await?;
        let fs = &mut self.process.fs;
        let node = match resolved.node {
            None if has(CREATE) => fs.create(self.host, &resolved, NodeData::empty_file())?,
            Some(_) if has(CREATE | EXCLUSIVE) => return Err(Errno::Exist.into()),
            _ => fs.existing(&resolved)?,
        };
        let target = match fs[node].kind() {
            FileType::Symlink => return Err(Errno::Loop.into()),
            FileType::File if has(DIRECTORY) => return Err(Errno::Notdir.into()),
            FileType::File => DescriptorKind::File,
            FileType::Folder if has(CREATE) || has(TRUNCATE) || rights & rights::WRITE != 0 => {
                return Err(Errno::Isdir.into());
            }
            FileType::Folder => DescriptorKind::Folder { preopened_as: None, listing: Vec::new() },
        };
        if has(TRUNCATE) {
            fs.resize(self.host, node, 0).await?;
        }
        let mut descriptor = Descriptor { flags, ..Descriptor::new(node, target) };
        let inheritable = self.process.descriptors.get(fd)?.inherited_rights;
        descriptor.rights &= inheritable;
        descriptor.inherited_rights &= inheritable;
        // A folder gets all that it can inherit, whatever was asked for, as in other runtimes.
        if let DescriptorKind::File = descriptor.target {
            descriptor.rights &= rights;
        }
        let fd = self.process.open(self.host, descriptor)?;
        Ok(self.memory.put_u32(opened, fd)?)
    }

    pub(super) async fn path_create_directory(
        &mut self,
        fd: u32,
        path: u32,
        len: u32,
    ) -> Result<()> {
        let resolved =
            self.resolve(fd, rights::CREATE_DIRECTORY, (path, len), FinalSymlink::Name).await?;
        self.process.fs.create(self.host, &resolved, FolderData::empty().into()).map(drop)
    }

    pub(super) async fn path_symlink(
        &mut self,
        target: u32,
        target_len: u32,
        fd: u32,
        path: u32,
        len: u32,
    ) -> Result<()> {
        let resolved = self.resolve(fd, rights::SYMLINK, (path, len), FinalSymlink::Name).await?;
        match self.memory.path((target, target_len))? {
            // Refuse an absolute target. Once the output is fetched, it would point at that
            // machine's own files.
            target if target.starts_with('/') => Err(Errno::Perm.into()),
            target => self
                .process
                .fs
                .create(self.host, &resolved, NodeData::Symlink(target.into()))
                .map(drop),
        }
    }

    pub(super) async fn path_readlink(
        &mut self,
        fd: u32,
        path: u32,
        len: u32,
        buffer: u32,
        buffer_len: u32,
        done: u32,
    ) -> Result<()> {
        if self.device_at(fd, (path, len)).await?.is_some() {
            return Err(Errno::Inval.into());
        }
        self.make_device_folder_if_at(fd, (path, len)).await?;
        let node = self.find(fd, rights::READLINK, (path, len), FinalSymlink::Keep).await?;
        let NodeData::Symlink(target) = &self.process.fs[node].body else {
            return Err(Errno::Inval.into());
        };
        let len = buffer_len.min(target.len() as u32);
        self.memory.put(buffer, &target.as_bytes()[..len as usize])?;
        Ok(self.memory.put_u32(done, len)?)
    }

    pub(super) async fn path_link(
        &mut self,
        fd: u32,
        lookup: u32,
        path: u32,
        len: u32,
        to_fd: u32,
        to: u32,
        to_len: u32,
    ) -> Result<()> {
        let node = self.find(fd, rights::LINK_SOURCE, (path, len), last(lookup)).await?;
        let resolved =
            self.resolve(to_fd, rights::LINK_TARGET, (to, to_len), FinalSymlink::Name).await?;
        self.process.fs.link(self.host, node, &resolved)
    }

    pub(super) async fn path_rename(
        &mut self,
        fd: u32,
        path: u32,
        len: u32,
        to_fd: u32,
        to: u32,
        to_len: u32,
    ) -> Result<()> {
        let from = self.resolve(fd, rights::RENAME_SOURCE, (path, len), FinalSymlink::Name).await?;
        let to =
            self.resolve(to_fd, rights::RENAME_TARGET, (to, to_len), FinalSymlink::Name).await?;
        self.process.fs.rename(self.host, &from, &to).await
    }

    pub(super) async fn path_unlink_file(&mut self, fd: u32, path: u32, len: u32) -> Result<()> {
        let resolved = self.resolve(fd, rights::UNLINK, (path, len), FinalSymlink::Name).await?;
        self.process.fs.unlink(self.host, &resolved)
    }

    pub(super) async fn path_remove_directory(
        &mut self,
        fd: u32,
        path: u32,
        len: u32,
    ) -> Result<()> {
        let resolved =
            self.resolve(fd, rights::REMOVE_DIRECTORY, (path, len), FinalSymlink::Name).await?;
        self.process.fs.remove_folder(self.host, &resolved).await
    }
}
