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
    fs::{AtFlags, FileType, Mode, Stat, fstat, linkat, mkdirat, renameat, unlinkat},
    io::Errno,
};

use super::{
    is_temporary, lock,
    moves::{Executable, keep_access},
    staging::{Site, is_staging_name, mount_of},
};
use crate::{
    folder::{Folder, file_type},
    linux::exchange,
};

/// What each file that was linked was like just before, by its inode.
pub type Linked = HashMap<u64, Stat>;

/// The stand-ins of one write.
pub struct StandIns<'a> {
    site: &'a Site,
    outputs: &'a BTreeSet<OsString>,
    /// The files directly in the target, by their names.
    before: BTreeMap<OsString, Before>,
    /// The staging folder beside the target, if the target itself has a stand-in.
    outer: Option<Site>,
    placed: Vec<StandIn>,
    /// The folders that are out of sight, by their paths in the target.
    pub hidden: BTreeMap<PathBuf, Folder>,
    linked: Linked,
}

/// What had one name as the target and its stand-in traded places.
#[derive(Clone, Copy, Default)]
struct Before {
    in_stand_in: Option<Version>,
    /// An inode. It is another file's if the first was replaced after it had been linked.
    in_target: Option<u64>,
}

/// An inode and its modification time, since the number of a removed inode is soon used again.
type Version = (u64, i128, i128);

fn version(stat: &Stat) -> Version {
    (stat.st_ino, stat.st_mtime.into(), stat.st_mtime_nsec.into())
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
    pub fn place(site: &'a Site, changed: &[&Path], outputs: &'a BTreeSet<OsString>) -> Self {
        _ = tidy_beside(site);
        let (before, placed, hidden, linked) = Default::default();
        let mut this = Self { site, outputs, before, outer: None, placed, hidden, linked };
        if changed.len() < 2 || can_exchange(&site.staging).is_err() {
            return this;
        }
        if common_folder(changed).as_os_str().is_empty() && this.hide_target().is_ok() {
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
    pub fn withdraw(mut self) -> io::Result<Linked> {
        let outer = self.outer.take();
        let staging = &outer.as_ref().unwrap_or(self.site).staging;
        self.placed.iter().try_for_each(|it| exchange(staging, &it.kept, &it.parent, &it.name))?;
        let kept = Vec::from_iter(self.placed.iter().map(|it| it.kept.clone()));
        if outer.is_some() {
            // This comes first, since a crash would lose what is only in the stand-in.
            kept.iter().try_for_each(|it| self.pass_all_on(&staging.child(it)?))?;
        }
        self.sync()?;
        for kept in &kept {
            match outer {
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

    fn hide_target(&mut self) -> io::Result<()> {
        self.check_no_other_folder()?;
        let target = &self.site.target;
        let (parent, path) = (target.child("..")?, self.site.path.canonicalize()?);
        let name = path.file_name().ok_or(Errno::BUSY)?;
        if !parent.child(name)?.is(target)? || mount_of(&parent)? != mount_of(target)? {
            return Err(Errno::XDEV.into());
        }
        // A folder that cannot be read cannot be synced.
        parent.reopen()?;
        let outer = self.site.annex(&parent)?;
        let stand_in = self.hide(&outer.staging, parent, name, target)?;
        self.outer = Some(outer);
        _ = self.catch_up(&stand_in);
        Ok(())
    }

    /// Returns the stand-in.
    fn hide(
        &mut self,
        staging: &Folder,
        parent: Folder,
        name: &OsStr,
        original: &Folder,
    ) -> io::Result<Folder> {
        let kept = OsString::from(format!("stand-in-{:016x}", rand::random::<u64>()));
        mkdirat(staging, &kept, Mode::RWXU)?;
        let copy = staging.child(&kept)?;
        let folders = self.link_all(original, &copy)?;
        match self.site.is_synced_as_a_whole(folders.len()) {
            true => self.site.sync_all()?,
            false => folders.iter().try_for_each(|it| copy.descend(it)?.sync())?,
        }
        if original.is(&self.site.target)? {
            self.check_no_other_folder()?;
        }
        exchange(staging, &kept, &parent, name)?;
        self.placed.push(StandIn { parent, name: name.into(), kept });
        Ok(copy)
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
                    if path.as_os_str().is_empty() {
                        self.before.entry(name.clone()).or_default().in_stand_in =
                            Some(version(&stat));
                    }
                }
            }
            let (stat, old) = (fstat(&from)?, from.reopen().ok());
            keep_access(&to.reopen()?, &stat, old, Executable::AlsoIfOldWas, u32::MAX)?;
            folders.push(path);
        }
        Ok(folders)
    }

    fn is_ours(&self, name: &OsStr) -> bool {
        self.outputs.contains(name) || name == self.site.name || name == lock::NAME
    }

    /// Other programs may be writing in a folder that is no output, so that must stay where it is.
    fn check_no_other_folder(&self) -> io::Result<()> {
        let target = &self.site.target;
        for name in target.names()? {
            if !self.is_ours(&name) && target.type_of(&name)? == Some(FileType::Directory) {
                return Err(Errno::BUSY.into());
            }
        }
        Ok(())
    }

    /// Notes what the target had as it went out of sight. It links the files that others made there
    /// while it was copied, since a crash would lose them.
    fn catch_up(&mut self, stand_in: &Folder) -> io::Result<()> {
        let (target, mut has_linked) = (&self.site.target, false);
        for name in target.names()? {
            let is_plain = |it: &Stat| file_type(it) != FileType::Directory && !self.is_ours(&name);
            let Some(stat) = target.stat(&name)?.filter(is_plain) else { continue };
            let before = self.before.entry(name.clone()).or_default();
            before.in_target = Some(stat.st_ino);
            if before.in_stand_in.is_none()
                && linkat(target, &name, stand_in, &name, AtFlags::empty()).is_ok()
            {
                (before.in_stand_in, has_linked) = (Some(version(&stat)), true);
            }
        }
        if has_linked { stand_in.sync() } else { Ok(()) }
    }

    /// Repeats in the target what others have done to `name` in its stand-in: made it, replaced it
    /// or removed it. If they have changed it in the target since, that is the later.
    fn pass_on(&mut self, stand_in: &Folder, name: &OsStr) -> io::Result<()> {
        if self.is_ours(name) {
            return Ok(());
        }
        let (target, is) = (&self.site.target, stand_in.stat(name)?.as_ref().map(version));
        let before = self.before.get(name).copied().unwrap_or_default();
        if is == before.in_stand_in || target.stat(name)?.map(|it| it.st_ino) != before.in_target {
            return Ok(());
        }
        let passed = match is {
            Some(_) => match renameat(stand_in, name, target, name) {
                // A folder has taken the place of a file.
                Err(Errno::NOTDIR) => unlinkat(target, name, AtFlags::empty())
                    .and_then(|()| renameat(stand_in, name, target, name)),
                renamed => renamed,
            },
            // What was removed may not be the file that the target has.
            None if before.in_stand_in.map(|it| it.0) != before.in_target => return Ok(()),
            None => unlinkat(target, name, AtFlags::empty()),
        };
        match passed {
            Err(Errno::NOENT) => return Ok(()),
            passed => passed?,
        }
        self.before.remove(name);
        target.sync()
    }

    fn pass_all_on(&mut self, stand_in: &Folder) -> io::Result<()> {
        let names =
            Vec::from_iter(stand_in.names()?.into_iter().chain(self.before.keys().cloned()));
        names.iter().try_for_each(|name| self.pass_on(stand_in, name))
    }

    /// Removes the target's stand-in, in which those who have it open may still be making files.
    fn dissolve(&mut self, staging: &Folder, kept: &OsStr) -> io::Result<()> {
        let stand_in = staging.child(kept)?;
        while unlinkat(staging, kept, AtFlags::REMOVEDIR) == Err(Errno::NOTEMPTY) {
            for name in stand_in.names()? {
                self.pass_on(&stand_in, &name)?;
                stand_in.remove_all(&name)?;
                self.before.remove(&name);
            }
        }
        Ok(())
    }
}

/// Removes what a killed command left beside the target.
fn tidy_beside(site: &Site) -> io::Result<()> {
    let parent = site.target.child("..")?;
    if parent.names()?.iter().any(|it| is_staging_name(it)) {
        site.annex(&parent)?;
    }
    Ok(())
}

/// Fails on a file system that has no such call, before any link has been made in vain.
fn can_exchange(staging: &Folder) -> io::Result<()> {
    let [a, b] = ["left", "right"].map(OsStr::new);
    [a, b].into_iter().try_for_each(|it| mkdirat(staging, it, Mode::RWXU))?;
    exchange(staging, a, staging, b)
}

/// The deepest folder that has all of `paths` inside it.
fn common_folder(paths: &[&Path]) -> PathBuf {
    let parents = paths.iter().filter_map(|it| it.parent()).map(Path::to_owned);
    let common = |a: PathBuf, b: PathBuf| {
        a.iter().zip(&b).take_while(|(a, b)| a == b).map(|it| it.0).collect()
    };
    parents.reduce(common).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::{super::staging::Staging, *};

    /// Runs `work` on a folder that has the outputs `a` and `b`, and the given files of the user's.
    async fn in_folder(files: &[&str], work: fn(&Site)) -> tempfile::TempDir {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("out");
        let folder = Folder::create(&path).unwrap();
        ["a", "b"].iter().chain(files).for_each(|it| fs::write(path.join(it), it).unwrap());
        let work = move |site: &Site| {
            work(site);
            Ok(())
        };
        Staging::new(folder, &path).await.unwrap().run(work).await.unwrap();
        parent
    }

    #[tokio::test]
    async fn what_others_do_to_their_files_in_a_stand_in_stays_done() {
        let parent = in_folder(&["kept", "removed", "saved", "saved.new"], |site| {
            let outputs = ["a", "b"].map(OsString::from).into();
            let stand_ins = StandIns::place(site, &["a", "b"].map(Path::new), &outputs);
            assert!(!site.target.is_at(&site.path));
            let at = |name| site.path.join(name);
            fs::rename(at("saved.new"), at("saved")).unwrap();
            fs::remove_file(at("removed")).unwrap();
            fs::create_dir(at("made")).unwrap();
            stand_ins.withdraw().unwrap();
        });
        let parent = parent.await;
        let out = parent.path().join("out");
        assert_eq!(
            Folder::open(&out).unwrap().names().unwrap(),
            ["a", "b", "kept", "made", "saved"]
        );
        assert_eq!(fs::read_to_string(out.join("saved")).unwrap(), "saved.new");
    }

    #[tokio::test]
    async fn a_write_that_changes_nothing_removes_what_a_killed_one_left_beside_the_folder() {
        let parent = in_folder(&[], |site| {
            let parent = site.target.child("..").unwrap();
            let left = site.annex(&parent).unwrap().name.clone();
            mkdirat(&parent, left, Mode::RWXU).unwrap();
            StandIns::place(site, &[], &BTreeSet::new()).withdraw().unwrap();
        });
        assert_eq!(Folder::open(parent.await.path()).unwrap().names().unwrap(), ["out"]);
    }
}
