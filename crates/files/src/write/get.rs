//! Writes one object at a path, all or nothing, even across a power loss.
//!
//! That takes one rename, so it needs no lock.

use std::{ffi::OsStr, io, path::Path};

use kiln_objects::{Piece, StoreClient};
use kiln_types::{Handle, Item, Object, ObjectKind};
use rustix::fs::FileType;

use super::{
    DownloadGuard, Staged, Wanted,
    access::{Access, Executable},
    change::{Change, Content, Found},
    download::{Download, Place},
    staging::{Site, Staging},
};
use crate::{LocalFiles, Result, folder::Folder, local_error};

const FILE_IS_THERE: &str = "a file is there already; remove it, or choose another path";

impl LocalFiles {
    /// Writes `object` at `path`, or fails and leaves `path` as it was. It replaces only what is
    /// empty or the same. `progress` is given the bytes written so far.
    pub async fn get(&self, object: &Object, path: &Path, progress: impl Fn(u64)) -> Result<()> {
        let refuse = Box::new(|_: &Path, _| Err(io::Error::other(FILE_IS_THERE)));
        let (wanted, guard) =
            (Wanted::Item(object.clone().into()), DownloadGuard::new(refuse, None));
        self.stage_get(wanted, path, guard, progress).await?.commit().await
    }

    /// The part of [`Self::get`] that can be abandoned. `wanted` is a file or a folder. A file replaces
    /// any file that `guard` lets go.
    pub async fn stage_get(
        &self,
        wanted: Wanted,
        path: &Path,
        guard: DownloadGuard,
        progress: impl Fn(u64),
    ) -> Result<Staged> {
        let kind = match wanted {
            Wanted::Item(Item::File { .. } | Item::Symlink(_)) => ObjectKind::Blob,
            Wanted::Item(Item::Folder(_)) | Wanted::Folder(_) => ObjectKind::Tree,
        };
        let (staging, place) = prepare(path, kind).await?;
        let (left, items) = (wanted.content(), vec![(place.clone(), wanted)]);
        Download::new(&self.store, &staging, Default::default()).run(items, progress).await?;
        Ok(staged(staging, place, kind, left, guard))
    }
}

/// Like [`LocalFiles::stage_get`], for the object with this `handle` that `pieces` describe. Only a
/// [`Piece::Stored`] needs the `store`.
pub async fn stage_pieces(
    store: Option<&StoreClient>,
    handle: Handle,
    pieces: Vec<Piece>,
    path: &Path,
    guard: DownloadGuard,
) -> Result<Staged> {
    let (staging, place) = prepare(path, handle.kind).await?;
    Download::new(store, &staging, Default::default()).run_pieces(place.clone(), pieces).await?;
    let left = Wanted::Item(Object::from(handle).into()).content();
    Ok(staged(staging, place, handle.kind, left, guard))
}

async fn prepare(path: &Path, kind: ObjectKind) -> Result<(Staging, Place)> {
    let text = path.as_os_str().as_encoded_bytes();
    let can_be_file = !text.ends_with(b"/") && !text.ends_with(b"/.");
    let name = path.file_name().filter(|_| can_be_file || kind == ObjectKind::Tree);
    let Some((parent, name)) = path.parent().zip(name) else {
        return Err(local_error(path, "this names a folder; give the path of what is to be made"));
    };
    let failed = |error| local_error(path, error);
    let target = Folder::open(parent).map_err(failed)?;
    check_replaceable(&target, name, kind).map_err(failed)?;
    Ok((Staging::new(target, parent).await?, Place::new(0, name)))
}

fn staged(
    staging: Staging,
    place: Place,
    kind: ObjectKind,
    left: Content,
    mut guard: DownloadGuard,
) -> Staged {
    let plan = move |site: &Site| {
        let name = place.path.as_os_str();
        check_replaceable(&site.target, name, kind)
            .map_err(|error| site.error_at(&place.path, error))?;
        let found = match site.target.type_of(name)? {
            Some(FileType::Directory) => Found::Shown(Content::Folder),
            _ => Found::AnyFile,
        };
        let access = Access::inherited(Executable::AlsoIfOldWas);
        guard.expect(site, [(&*place.path, &left)]);
        let change = Change { found, left, staged: Some(place.staged), access };
        Ok(guard.apply(site, &[(place.path, change)].into())?)
    };
    Staged { staging, plan: Box::new(plan) }
}

fn check_replaceable(folder: &Folder, name: &OsStr, kind: ObjectKind) -> io::Result<()> {
    let is_empty = || folder.child(name).and_then(|it| it.names()).is_ok_and(|it| it.is_empty());
    Err(io::Error::other(match (folder.type_of(name)?, kind) {
        (None, _) | (Some(FileType::RegularFile), ObjectKind::Blob) => return Ok(()),
        (Some(FileType::Directory), ObjectKind::Tree) if is_empty() => return Ok(()),
        (Some(FileType::Directory), _) => {
            "a folder is there already; remove it, or choose another path"
        }
        (Some(FileType::RegularFile), _) => FILE_IS_THERE,
        // An earlier download may have made it, so it is not followed either.
        (Some(FileType::Symlink), _) => "a symlink is there; remove it, or name what it leads to",
        _ => "not a file or a folder; choose another path",
    }))
}
