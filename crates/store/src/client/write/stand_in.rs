//! Makes many changes to an output folder appear at once, even across SIGKILL or a power loss.
//!
//! The folder that holds all the changes trades places with a *stand-in*: a copy of it that is made
//! of hard links. The changes are made out of sight, and then the two trade places again. So the path
//! always shows the old files or the new, and the folders stay those that a shell or a watcher has open.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ffi::{OsStr, OsString},
    io,
    path::{Path, PathBuf},
};

use rustix::{
    fs::{
        AtFlags, FileType, Mode, RenameFlags, Stat, fstat, linkat, mkdirat, renameat,
        renameat_with, unlinkat,
    },
    io::Errno,
};

use super::{
    is_temporary, lock,
    moves::{Executable, keep_access},
    staging::{Site, mount_of},
};
use crate::client::folder::{Folder, file_type};

/// What each file that was linked was like just before, by its inode.
pub type Linked = HashMap<u64, Stat>;

/// The stand-ins of one write.
pub struct StandIns<'a> {
    site: &'a Site,
    /// The staging folder beside the target, if the target itself has a stand-in.
    outer: Option<Site>,
    placed: Vec<StandIn>,
    /// The folders that are out of sight, by their paths in the target.
    pub hidden: BTreeMap<PathBuf, Folder>,
    linked: Linked,
}

/// Where a stand-in is, and the name under which its original waits in a staging folder.
struct StandIn {
    parent: Folder,
    name: OsString,
    kept: OsString,
}

impl<'a> StandIns<'a> {
    /// Hides the `changed` paths: all together if that can be done, or else those of each output.
    /// An output that cannot be linked or renamed, such as one with a mount in it, stays in sight.
    pub fn place(site: &'a Site, changed: &[&Path], outputs: &BTreeSet<OsString>) -> Self {
        let (placed, hidden, linked) = Default::default();
        let mut this = Self { site, outer: None, placed, hidden, linked };
        if changed.len() < 2 || can_exchange(&site.staging).is_err() {
            return this;
        }
        if common_folder(changed).as_os_str().is_empty() && this.hide_target(outputs).is_ok() {
            return this;
        }
        let mut by_output = BTreeMap::<_, Vec<_>>::new();
        changed.iter().for_each(|it| by_output.entry(it.iter().next()).or_default().push(*it));
        for paths in by_output.values().filter(|it| it.len() > 1) {
            if let Err(error) = this.hide_inner(common_folder(paths)) {
                tracing::debug!(%error, "an output's files are moved into place one by one");
            }
        }
        this
    }

    /// Makes it durable that the originals are out of sight. It must come before they change.
    pub fn sync(&self) -> io::Result<()> {
        let parents = Vec::from_iter(self.placed.iter().map(|it| &it.parent));
        match self.site.is_synced_as_a_whole(parents.len()) {
            true => self.site.sync_all(),
            false => parents.into_iter().try_for_each(Folder::sync),
        }
    }

    /// Brings the originals back into sight, durably, and removes the stand-ins.
    pub fn withdraw(self) -> io::Result<Linked> {
        let staging = &self.outer.as_ref().unwrap_or(self.site).staging;
        self.placed.iter().try_for_each(|it| exchange(staging, &it.kept, &it.parent, &it.name))?;
        self.sync()?;
        for StandIn { kept, .. } in &self.placed {
            match self.outer {
                Some(_) => self.dissolve(staging, kept)?,
                None => _ = staging.remove_all(kept),
            }
        }
        Ok(self.linked)
    }

    fn hide_inner(&mut self, path: PathBuf) -> io::Result<()> {
        let (parent, name) = self.site.target.locate(&path)?;
        let original = parent.child(name)?;
        self.hide(&self.site.staging, parent, name, &original)?;
        self.hidden.insert(path, original);
        Ok(())
    }

    /// Other programs may be writing in a folder that is no output, so that must stay where it is.
    fn hide_target(&mut self, outputs: &BTreeSet<OsString>) -> io::Result<()> {
        let target = &self.site.target;
        for name in target.names()? {
            let is_ours = outputs.contains(&name) || name == self.site.name;
            if !is_ours && target.type_of(&name)? == Some(FileType::Directory) {
                return Err(Errno::BUSY.into());
            }
        }
        let (parent, path) = (target.child("..")?, self.site.path.canonicalize()?);
        let name = path.file_name().ok_or(Errno::BUSY)?;
        if !parent.child(name)?.is(target)? || mount_of(&parent)? != mount_of(target)? {
            return Err(Errno::XDEV.into());
        }
        let outer = self.site.annex(&parent)?;
        self.hide(&outer.staging, parent, name, target)?;
        self.outer = Some(outer);
        Ok(())
    }

    fn hide(
        &mut self,
        staging: &Folder,
        parent: Folder,
        name: &OsStr,
        original: &Folder,
    ) -> io::Result<()> {
        let kept = OsString::from(format!("stand-in-{:016x}", rand::random::<u64>()));
        mkdirat(staging, &kept, Mode::RWXU)?;
        let copy = staging.child(&kept)?;
        let folders = self.link_all(original, &copy)?;
        match self.site.is_synced_as_a_whole(folders.len()) {
            true => self.site.sync_all()?,
            false => folders.iter().try_for_each(|it| copy.descend(it)?.sync())?,
        }
        exchange(staging, &kept, &parent, name)?;
        self.placed.push(StandIn { parent, name: name.into(), kept });
        Ok(())
    }

    /// Gives `copy` the folders of `original`, and links to all else. Returns the folders' paths.
    fn link_all(&mut self, original: &Folder, copy: &Folder) -> io::Result<Vec<PathBuf>> {
        let (mut unvisited, mut folders) = (vec![PathBuf::new()], Vec::new());
        while let Some(path) = unvisited.pop() {
            let (from, to) = (original.descend(&path)?, copy.descend(&path)?);
            if mount_of(&from)? != mount_of(&to)? {
                return Err(Errno::XDEV.into());
            }
            // The lock is linked too, so that whoever opens the stand-in waits for it.
            for name in from.names()?.iter().filter(|it| *it == lock::NAME || !is_temporary(it)) {
                let stat = from.stat(name)?.ok_or(Errno::NOENT)?;
                if file_type(&stat) == FileType::Directory {
                    mkdirat(&to, name, Mode::RWXU)?;
                    unvisited.push(path.join(name));
                } else {
                    linkat(&from, name, &to, name, AtFlags::empty())?;
                    self.linked.entry(stat.st_ino).or_insert(stat);
                }
            }
            let (stat, old) = (fstat(&from)?, from.reopen().ok());
            keep_access(&to.reopen()?, &stat, old, Executable::AlsoIfOldWas, u32::MAX)?;
            folders.push(path);
        }
        Ok(folders)
    }

    /// Removes the target's stand-in, and passes on the files that others have made in it.
    fn dissolve(&self, staging: &Folder, kept: &OsStr) -> io::Result<()> {
        let (stand_in, target) = (staging.child(kept)?, &self.site.target);
        while unlinkat(staging, kept, AtFlags::REMOVEDIR) == Err(Errno::NOTEMPTY) {
            for name in stand_in.names()? {
                let Some(stat) = stand_in.stat(&name)? else { continue };
                let is_ours = match file_type(&stat) {
                    FileType::Directory => target.stat(&name)?.is_some(),
                    _ => name == lock::NAME || self.linked.contains_key(&stat.st_ino),
                };
                match is_ours {
                    true => stand_in.remove_all(&name)?,
                    false => {
                        renameat(&stand_in, &name, target, &name).map(|()| target.sync())??
                    }
                }
            }
        }
        Ok(())
    }
}

/// Fails on a file system that has no such call, before any link has been made in vain.
fn can_exchange(staging: &Folder) -> io::Result<()> {
    let [a, b] = ["left", "right"].map(OsStr::new);
    [a, b].into_iter().try_for_each(|it| mkdirat(staging, it, Mode::RWXU))?;
    exchange(staging, a, staging, b)
}

fn exchange(a: &Folder, a_name: &OsStr, b: &Folder, b_name: &OsStr) -> io::Result<()> {
    Ok(renameat_with(a, a_name, b, b_name, RenameFlags::EXCHANGE)?)
}

/// The deepest folder that has all of `paths` inside it.
fn common_folder(paths: &[&Path]) -> PathBuf {
    let parents = paths.iter().filter_map(|it| it.parent()).map(Path::to_owned);
    let common = |a: PathBuf, b: PathBuf| {
        a.iter().zip(&b).take_while(|(a, b)| a == b).map(|it| it.0).collect()
    };
    parents.reduce(common).unwrap_or_default()
}
