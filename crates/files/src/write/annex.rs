//! Nothing can be renamed to another mount, so each one that is written to gets a staging folder of
//! its own, and copies.

use std::{
    collections::btree_map::Entry,
    fs::{File, FileTimes},
    io,
    path::{Path, PathBuf},
};

use rustix::fs::{FileType, Mode, OFlags, fstat, mkdirat, openat, readlinkat, symlinkat};

use super::staging::Site;
use crate::{
    folder::{Folder, file_type},
    linux::mount_id,
};

pub struct Annex {
    pub site: Site,
    /// That of its staging folder, from the target of the site that it belongs to.
    path: PathBuf,
}

/// Nothing can be renamed from one of these to another. Each Btrfs subvolume is a device of its own.
pub type Mount = (u64, Option<u64>);

pub fn mount_of(folder: &Folder) -> io::Result<Mount> {
    Ok((fstat(folder)?.st_dev, mount_id(folder)))
}

impl Site {
    /// Copies `staged` to the mount of `path`, unless it is there. Returns its path from the target.
    pub(super) fn bring(&self, staged: &Path, path: &Path) -> io::Result<PathBuf> {
        let near = self.free_place_for(path)?;
        if near.starts_with(&self.name) {
            return Ok(Path::new(&self.name).join(staged));
        }
        copy(&self.staging, staged, &self.target, &near).map(|()| near)
    }

    /// An unused path, from the target, in the staging folder that is on the mount of `path`.
    pub(super) fn free_place_for(&self, path: &Path) -> io::Result<PathBuf> {
        let name = format!("{:016x}", rand::random::<u64>());
        let above = path.ancestors().skip(1);
        let mut folders = above.filter_map(|it| Some((it, self.target.descend(it).ok()?)));
        let nearest = folders.next().ok_or(io::ErrorKind::NotFound)?;
        let mount = mount_of(&nearest.1)?;
        if mount == mount_of(&self.staging)? {
            return Ok(Path::new(&self.name).join(name));
        }
        let mut annexes = self.annexes.lock();
        let annex = match annexes.entry(mount) {
            Entry::Occupied(annex) => annex.into_mut(),
            Entry::Vacant(vacant) => {
                // It would keep the folder that it is in from being removed, so it goes far out.
                let fits = |it: &(&Path, Folder)| mount_of(&it.1).ok() == Some(mount);
                let outer = Vec::from_iter(folders.take_while(fits));
                let annex = outer.into_iter().rev().find_map(|it| self.annex(it).ok());
                let annex = annex.map_or_else(|| self.annex(nearest), Ok)?;
                annex.site.remove_abandoned()?;
                vacant.insert(annex)
            }
        };
        Ok(annex.path.join(name))
    }

    fn annex(&self, (path, folder): (&Path, Folder)) -> io::Result<Annex> {
        let site = Self::new(folder, &self.path.join(path))?;
        Ok(Annex { path: path.join(&site.name), site })
    }
}

/// Copies what is at `old` in `from`, and all below it, to `new` in `to`, durably.
fn copy(from: &Folder, old: &Path, to: &Folder, new: &Path) -> io::Result<()> {
    let (mut uncopied, mut folders) = (vec![(old.to_owned(), new.to_owned())], Vec::new());
    while let Some((old, new)) = uncopied.pop() {
        let ((from, old_name), (to, new_name)) = (from.locate(&old)?, to.locate(&new)?);
        let stat = from.stat(old_name)?.ok_or(io::ErrorKind::NotFound)?;
        let mode = Mode::from_raw_mode(stat.st_mode);
        match file_type(&stat) {
            FileType::Directory => {
                mkdirat(&to, new_name, mode)?;
                let names = from.child(old_name)?.names()?;
                uncopied.extend(names.iter().map(|it| (old.join(it), new.join(it))));
                folders.push(new);
            }
            FileType::Symlink => {
                symlinkat(readlinkat(&from, old_name, Vec::new())?, &to, new_name)?;
            }
            _ => {
                let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
                let mut file = File::from(openat(&to, new_name, flags, mode)?);
                let mut original = from.open_file(old_name)?;
                io::copy(&mut original, &mut file)?;
                // Not every file system keeps a time that is set.
                _ = file.set_times(FileTimes::new().set_modified(original.metadata()?.modified()?));
                file.sync_all()?;
            }
        }
    }
    folders.iter().try_for_each(|path| to.descend(path)?.sync())
}
