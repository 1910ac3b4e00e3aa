//! Resolves paths as POSIX does, but never to anything above the folder that they start from.

use std::borrow::Cow;

use super::{FileSystem, FileType, FsNodeId, NodeData, ROOT};
use crate::{Errno, Result, WasiHost};

/// The limits on names and paths, which are the same as those of a stored tree.
pub(super) const MAX_NAME_BYTES: usize = 255;
pub(super) const MAX_PATH_BYTES: usize = 4095;
const MAX_SYMLINKS: usize = 40;

/// Where a path starts.
#[derive(Clone, Copy)]
pub(crate) struct PathBase {
    pub(crate) folder: FsNodeId,
    /// Whether `..` and symlinks may lead above the folder, as far as the root. That is allowed
    /// from a preopened folder, because the C library picks one by a path's prefix, and the rest of
    /// the path may leave it.
    pub(crate) may_leave: bool,
}

/// What to do if a path's last name is a symlink.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FinalSymlink {
    Follow,
    /// Follow it only if the path ends in a slash.
    Keep,
    /// Never follow it: the name itself is to be made, moved or removed.
    Name,
}

/// Where a path leads. Its last name need not exist.
pub(crate) struct ResolvedPath {
    pub(super) folder: FsNodeId,
    /// None if the path ends in `.` or `..`, and so stands for `folder` itself.
    pub(super) name: Option<String>,
    pub(crate) node: Option<FsNodeId>,
    /// Whether the path ends in a slash.
    pub(crate) must_be_folder: bool,
}

impl PathBase {
    pub(crate) const ROOT: Self = Self { folder: ROOT, may_leave: true };
}

/// The result of walking a path: either where it ends, or the new path to follow after a symlink.
enum WalkResult {
    Arrived(ResolvedPath),
    Symlink { folder: FsNodeId, path: String },
}

impl FileSystem {
    /// The node at `path`, which must exist.
    pub(crate) async fn find(
        &mut self,
        host: &mut impl WasiHost,
        base: PathBase,
        path: &str,
        last: FinalSymlink,
    ) -> Result<FsNodeId> {
        let resolved = self.resolve(host, base, path, last).await?;
        Ok(self.existing(&resolved)?)
    }

    pub(crate) fn existing(&self, resolved: &ResolvedPath) -> Result<FsNodeId, Errno> {
        match resolved.node {
            None => Err(Errno::Noent),
            Some(id) if resolved.must_be_folder && self[id].kind() != FileType::Folder => {
                Err(Errno::Notdir)
            }
            Some(id) => Ok(id),
        }
    }

    pub(crate) async fn resolve(
        &mut self,
        host: &mut impl WasiHost,
        base: PathBase,
        path: &str,
        last: FinalSymlink,
    ) -> Result<ResolvedPath> {
        check_path(path)?;
        if path.starts_with('/') {
            return Err(Errno::Perm.into());
        }
        let mut folder = base.folder;
        let mut path = Cow::from(path);
        for _ in 0..=MAX_SYMLINKS {
            if path.starts_with('/') {
                folder = base.may_leave.then_some(ROOT).ok_or(Errno::Perm)?;
            }
            (folder, path) = match self.walk(host, base, folder, &path, last).await? {
                WalkResult::Arrived(resolved) => return Ok(resolved),
                WalkResult::Symlink { folder, path } => (folder, path.into()),
            };
            host.checkpoint().await?;
        }
        Err(Errno::Loop.into())
    }

    async fn walk(
        &mut self,
        host: &mut impl WasiHost,
        base: PathBase,
        mut folder: FsNodeId,
        mut path: &str,
        last: FinalSymlink,
    ) -> Result<WalkResult> {
        loop {
            path = path.trim_start_matches('/');
            let (name, rest) = path.split_at(path.find('/').unwrap_or(path.len()));
            path = rest;
            match name {
                "" => {
                    let resolved = ResolvedPath {
                        folder,
                        name: None,
                        node: Some(folder),
                        must_be_folder: true,
                    };
                    return Ok(WalkResult::Arrived(resolved));
                }
                "." => {}
                ".." => folder = self.parent(base, folder)?,
                _ if name.len() > MAX_NAME_BYTES => return Err(Errno::Nametoolong.into()),
                _ => {
                    let node = self.child(host, folder, name).await?;
                    let is_last = rest.bytes().all(|byte| byte == b'/');
                    let must_be_folder = !rest.is_empty();
                    let follows = !is_last
                        || last == FinalSymlink::Follow
                        || (last == FinalSymlink::Keep && must_be_folder);
                    if follows
                        && let Some(NodeData::Symlink(target)) = node.map(|id| &self[id].body)
                    {
                        return Ok(WalkResult::Symlink { folder, path: format!("{target}{rest}") });
                    }
                    if is_last {
                        let name = Some(name.into());
                        return Ok(WalkResult::Arrived(ResolvedPath {
                            folder,
                            name,
                            node,
                            must_be_folder,
                        }));
                    }
                    folder = node.ok_or(Errno::Noent)?;
                    self.folder(folder)?;
                }
            }
        }
    }

    fn parent(&self, base: PathBase, folder: FsNodeId) -> Result<FsNodeId, Errno> {
        if folder == ROOT || (folder == base.folder && !base.may_leave) {
            return Err(Errno::Perm);
        }
        self.folder(folder)?.parent.ok_or(Errno::Noent)
    }
}

pub(super) fn check_path(path: &str) -> Result<(), Errno> {
    match path.len() {
        0 => Err(Errno::Noent),
        len if len > MAX_PATH_BYTES => Err(Errno::Nametoolong),
        _ if path.contains('\0') => Err(Errno::Inval),
        _ => Ok(()),
    }
}
