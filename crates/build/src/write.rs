//! Makes steps' changes in the user's folders: each at once, and never over the user's own.
//!
//! Like Ninja, it syncs nothing. After a crash every file is read again, so one that was cut off is
//! seen to be stale.

use std::{
    fs::{self, File, Metadata, Permissions},
    io,
    os::unix::fs::{MetadataExt, PermissionsExt, symlink},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use ahash::{AHashMap, AHashSet};
use kiln_files::Folder;
use kiln_types::Handle;
use rustix::{
    fs::{
        AtFlags, CWD, Mode, OFlags, Timespec, Timestamps, UTIME_OMIT, fstat, mkdirat, renameat,
        utimensat,
    },
    io::Errno,
};

use crate::{
    disk::{Disk, changed_ns, just_now_ns, nanoseconds},
    error::{At, Result},
    paths,
    shown::Shown,
};

/// The folder in the build folder that holds downloads. Every scan passes over such a name.
pub const STAGING: &str = ".kiln-get-0000000000000000";
/// A file server's clock may run this much faster than ours during a build.
const DRIFT: Duration = Duration::from_secs(2);
/// The gap between times that are to differ. A program that holds times as floats still sees it.
pub const MOMENT_NS: i64 = 1000;
/// Files are dated up to this long before the clock's last tick, so that many moments fit in a tick.
const BACKDATING_NS: i64 = 900 * MOMENT_NS;

/// What was at a place before a step changed it.
pub enum Old {
    Nothing,
    /// An output of an earlier build, which no step is shown.
    Output,
    Folder,
    Mode(u32),
    /// A file or a symlink, which is now in the staging folder.
    Kept(PathBuf),
}

pub struct Writer {
    pub staging: PathBuf,
    disk: Arc<Disk>,
    shown: Arc<Shown>,
    /// When the folders were about to be read, by the file system's clock and by ours.
    began: (i64, Instant),
    /// The last moment that a step has been given.
    pub latest_ns: i64,
    /// The status change time of all that this has written, by device and inode.
    own_ns: AHashMap<(u64, u64), i64>,
    /// The places that steps have left as hard links.
    linked: AHashSet<String>,
    /// The folders that it has made since this was last emptied.
    pub made_folders: Vec<String>,
    /// Likewise, all that it has changed, in order.
    pub replaced: Vec<(String, Old)>,
    kept_count: u64,
    /// The places that the job's steps have changed, even if that left the same bytes.
    pub changed: AHashSet<String>,
    /// The device and inode of each file that is sent alone.
    loose: AHashMap<String, (u64, u64)>,
}

impl Writer {
    /// The build folder must be locked. Every change from now on is known for the user's.
    pub async fn begin(shown: Arc<Shown>, disk: Arc<Disk>) -> Result<Self> {
        let build_folder = &shown.build_folder;
        let staging = Path::new(build_folder).join(STAGING);
        _ = fs::remove_dir_all(&staging);
        let made = fs::create_dir(&staging).and_then(|()| staging.metadata()).at(build_folder)?;
        let (began, (own_ns, linked, made_folders, replaced, kept_count, changed)) =
            ((changed_ns(&made), Instant::now()), Default::default());
        let loose = shown.choice.loose.iter();
        let loose = loose.filter_map(|it| Some((it.clone(), inode_at(it)?))).collect();
        let mut writer = Self {
            staging,
            disk,
            shown,
            began,
            latest_ns: 0,
            own_ns,
            linked,
            made_folders,
            replaced,
            kept_count,
            changed,
            loose,
        };
        // Files that are written within one tick of the clock have equal times.
        let now_ns = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
        while just_now_ns() < now_ns as i64 && writer.began.1.elapsed() < DRIFT {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        writer.latest_ns = just_now_ns();
        Ok(writer)
    }

    /// Gives the first of `count` moments, which follow all earlier ones and precede any later write.
    pub async fn take_moments(&mut self, count: i64) -> i64 {
        loop {
            // The clock may have been set back.
            let now_ns = just_now_ns();
            self.latest_ns =
                self.latest_ns.clamp(now_ns - BACKDATING_NS - count * MOMENT_NS, now_ns);
            let (first_ns, last_ns) =
                (self.latest_ns + MOMENT_NS, self.latest_ns + count * MOMENT_NS);
            if last_ns <= now_ns {
                self.latest_ns = last_ns;
                return first_ns;
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    /// Whether something other than the build has changed the file at `place` since it began.
    pub fn is_edited(&self, place: &str) -> bool {
        let Ok(metadata) = fs::symlink_metadata(place) else { return false };
        let (time_ns, (began_ns, began)) = (changed_ns(&metadata), self.began);
        let now_ns = began_ns.saturating_add((began.elapsed() + DRIFT).as_nanos() as i64);
        // Moving a folder changes no time of the files in it.
        let is_swapped = self.loose.get(place).is_some_and(|&it| it != inode(&metadata));
        !metadata.is_dir()
            && (is_swapped || (began_ns + 1..now_ns).contains(&time_ns))
            && self.own_ns.get(&inode(&metadata)) != Some(&time_ns)
    }

    /// Whether something other than the build has made the file at `place` since it began.
    pub fn is_new(&self, place: &str) -> bool {
        let born = fs::symlink_metadata(place).and_then(|it| it.created()).ok();
        let born_ns = born.and_then(|it| Some(it.duration_since(UNIX_EPOCH).ok()?.as_nanos()));
        born_ns.is_none_or(|it| it as i64 > self.began.0) && self.is_edited(place)
    }

    /// Opens a folder through no symlink, and makes what is missing of it.
    pub fn make_folder(&mut self, place: &str) -> io::Result<Folder> {
        let (mut folder, mut len) = (Folder::open("/".as_ref())?, 0);
        for name in place.split('/').filter(|it| !it.is_empty()) {
            len += 1 + name.len();
            folder = match folder.child(name) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    mkdirat(&folder, name, Mode::from_raw_mode(0o777))?;
                    self.made_folders.push(place[..len].into());
                    self.replaced.push((place[..len].into(), Old::Nothing));
                    folder.child(name)?
                }
                child => child?,
            };
        }
        Ok(folder)
    }

    /// Moves a downloaded file to its place. It keeps the permissions of one that it replaces.
    pub fn put_file(
        &mut self,
        place: &str,
        staged: &Path,
        handle: Handle,
        time_ns: i64,
    ) -> io::Result<()> {
        let new_mode = staged.metadata()?.mode();
        if let Some(old) = fs::symlink_metadata(place).ok().filter(Metadata::is_file) {
            let may_run = if new_mode & 0o100 == 0 { 0 } else { 0o100 | (old.mode() & 0o044) >> 2 };
            fs::set_permissions(
                staged,
                Permissions::from_mode(old.mode() & 0o666 | 0o400 | may_run),
            )?;
        }
        let file = self.put(
            place,
            staged,
            |from, to| fs::copy(from, to).map(drop),
            |path| set_time(path, time_ns).and_then(|()| File::open(path)),
        )?;
        let stat = fstat(file)?;
        self.own_ns.insert(
            (stat.st_dev, stat.st_ino),
            nanoseconds(stat.st_ctime, stat.st_ctime_nsec as i64),
        );
        if nanoseconds(stat.st_mtime, stat.st_mtime_nsec as i64) == time_ns {
            self.disk.note_written(place, &stat, handle);
        }
        Ok(())
    }

    pub fn put_symlink(&mut self, place: &str, target: &str) -> io::Result<()> {
        let staged = self.staging.join("link");
        _ = fs::remove_file(&staged);
        symlink(target, &staged)?;
        self.put(place, &staged, |_, to| symlink(target, to), |_| Ok(()))?;
        self.claim(place)
    }

    /// `prepare` is given the path that is about to be renamed. That is a copy beside `place`, if
    /// the staging folder is on another file system.
    fn put<T>(
        &mut self,
        place: &str,
        staged: &Path,
        copy: impl Fn(&Path, &Path) -> io::Result<()>,
        prepare: impl Fn(&Path) -> io::Result<T>,
    ) -> io::Result<T> {
        let (above, name) = paths::split(place);
        let (folder, prepared) = (self.make_folder(above)?, prepare(staged)?);
        let rename =
            |this: &mut Self| this.keep(place).map(|()| renameat(CWD, staged, &folder, name));
        match self.displace(place, rename)? {
            Err(Errno::XDEV) => {}
            renamed => return Ok(renamed.map(|()| prepared)?),
        }
        let annex = tempfile::Builder::new().prefix(".kiln-").tempdir_in(above)?;
        let near = annex.path().join("new");
        let prepared = copy(staged, &near).and_then(|()| prepare(&near))?;
        self.displace(place, |_| renameat(CWD, &near, &folder, name))?;
        fs::remove_file(staged).map(|()| prepared)
    }

    /// Runs what removes or replaces the name `place`. That moves the status change time at the file's
    /// other names, which must not be taken for an edit.
    fn displace<T>(&mut self, place: &str, change: impl FnOnce(&mut Self) -> T) -> T {
        let has_others = fs::symlink_metadata(place).is_ok_and(|it| it.nlink() > 1);
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let old = (has_others && !self.is_edited(place))
            .then(|| rustix::fs::open(place, flags, Mode::empty()));
        let outcome = change(self);
        if let Some(Ok(old)) = old
            && let Ok(metadata) = File::from(old).metadata()
        {
            self.own_ns.insert(inode(&metadata), changed_ns(&metadata));
        }
        outcome
    }

    /// Makes one file of these equal ones. The oldest stays, since it may be a source.
    pub fn join(&mut self, mut places: Vec<String>) -> io::Result<()> {
        places.retain(|it| !self.is_edited(it));
        places.sort_by_cached_key(|it| fs::symlink_metadata(it).and_then(|it| it.modified()).ok());
        let Some((oldest, others)) = places.split_first() else { return Ok(()) };
        let (staged, file) = (self.staging.join("link"), inode(&fs::symlink_metadata(oldest)?));
        _ = fs::remove_file(&staged);
        for place in others {
            // Where the file system cannot link them, they stay copies.
            if inode(&fs::symlink_metadata(place)?) != file
                && fs::hard_link(oldest, &staged).is_ok()
            {
                self.put(place, &staged, copy_item, |_| Ok(()))?;
                self.claim(oldest)?;
            }
        }
        self.linked.extend(places);
        Ok(())
    }

    /// A file stays readable, and a folder writable, or no later step's changes could be made.
    pub fn set_mode(&mut self, place: &str, mode: u32) -> io::Result<()> {
        let (above, name) = paths::split(place);
        let file = self.make_folder(above)?.open_file(name.as_ref())?;
        let metadata = file.metadata()?;
        self.replaced.push((place.into(), Old::Mode(metadata.mode())));
        let least = if metadata.is_dir() { 0o700 } else { 0o400 };
        file.set_permissions(Permissions::from_mode(mode | least))?;
        self.claim(place)
    }

    /// Sets the time of a file or a folder, unless it is a link, whose time may be a source's too.
    pub fn touch(&mut self, place: &str, time_ns: i64) -> io::Result<()> {
        if self.linked.contains(place) {
            return Ok(());
        }
        let is_edited = self.is_edited(place);
        set_time(place.as_ref(), time_ns)?;
        if is_edited { Ok(()) } else { self.claim(place) }
    }

    /// Gives a file or a folder the time that a step left on it, under all of its names.
    pub fn date(&mut self, place: &str, time_ns: i64) -> io::Result<()> {
        let differs = |it: Metadata| nanoseconds(it.mtime(), it.mtime_nsec()) != time_ns;
        if !fs::symlink_metadata(place).is_ok_and(differs)
            || self.is_edited(place)
            || Folder::open("/".as_ref())?.descend(paths::parent(place)[1..].as_ref()).is_err()
        {
            return Ok(());
        }
        match set_time(place.as_ref(), time_ns) {
            // Others may write in a folder, but only its owner may date it.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
            set => set.and_then(|()| self.claim(place)),
        }
    }

    /// Removes what steps were shown at and below `place`, unless the user has changed it since.
    pub fn remove(&mut self, place: &str) -> io::Result<()> {
        let (above, mut unvisited, mut folders) =
            (paths::parent(place), vec![place.to_owned()], vec![]);
        if Folder::open("/".as_ref())?.descend(above[1..].as_ref()).is_err() {
            return Ok(());
        }
        while let Some(place) = unvisited.pop() {
            let Ok(metadata) = fs::symlink_metadata(&place) else { continue };
            if self.is_edited(&place) || self.shown.withheld.read().contains_key(&place) {
                continue;
            } else if !metadata.is_dir() {
                self.displace(&place, |this| {
                    this.keep(&place).and_then(|()| fs::remove_file(&place))
                })?;
                continue;
            }
            let entries = fs::read_dir(&place)?.flatten();
            unvisited.extend(entries.filter_map(|it| it.path().to_str().map(String::from)));
            folders.push(place);
        }
        folders.iter().rev().try_for_each(|folder| match fs::remove_dir(folder) {
            Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => Ok(()),
            removed => removed.map(|()| self.replaced.push((folder.clone(), Old::Folder))),
        })
    }

    /// Notes what is about to be replaced or removed, in case the job takes that back.
    fn keep(&mut self, place: &str) -> io::Result<()> {
        let old = match fs::symlink_metadata(place) {
            Err(_) => Old::Nothing,
            Ok(metadata) if metadata.is_dir() => Old::Folder,
            Ok(_) if self.shown.hidden.contains(place) && !self.changed.contains(place) => {
                Old::Output
            }
            Ok(_) => {
                self.kept_count += 1;
                let kept = self.staging.join(format!("old-{}", self.kept_count));
                fs::hard_link(place, &kept).or_else(|_| copy_item(place.as_ref(), &kept))?;
                Old::Kept(kept)
            }
        };
        self.replaced.push((place.into(), old));
        Ok(())
    }

    /// Takes back one change, unless the user has made another since.
    pub fn restore(&mut self, place: &str, old: Old) -> io::Result<()> {
        let restored = match old {
            _ if self.is_edited(place) => Ok(()),
            // Other steps may have put files in a folder, and a depfile is gone already.
            Old::Nothing | Old::Output => {
                _ = fs::remove_file(place).or_else(|_| fs::remove_dir(place));
                Ok(())
            }
            Old::Folder => self.make_folder(place).map(drop),
            Old::Mode(mode) => self.set_mode(place, mode),
            Old::Kept(kept) => {
                self.put(place, &kept, copy_item, |_| Ok(())).and_then(|()| self.claim(place))
            }
        };
        self.replaced.clear();
        self.made_folders.clear();
        restored
    }

    fn claim(&mut self, place: &str) -> io::Result<()> {
        let metadata = fs::symlink_metadata(place)?;
        self.own_ns.insert(inode(&metadata), changed_ns(&metadata));
        Ok(())
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        // A download that is being cancelled may yet add a file.
        let was_added_to = |it: io::Error| it.kind() == io::ErrorKind::DirectoryNotEmpty;
        while fs::remove_dir_all(&self.staging).is_err_and(was_added_to) {}
    }
}

fn inode(metadata: &Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}

fn inode_at(place: &str) -> Option<(u64, u64)> {
    fs::symlink_metadata(place).ok().map(|it| inode(&it))
}

fn copy_item(from: &Path, to: &Path) -> io::Result<()> {
    fs::read_link(from).map_or_else(|_| fs::copy(from, to).map(drop), |it| symlink(it, to))
}

fn set_time(path: &Path, time_ns: i64) -> io::Result<()> {
    let (tv_sec, tv_nsec) = (time_ns.div_euclid(1_000_000_000), time_ns.rem_euclid(1_000_000_000));
    let last_access = Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT };
    let times = Timestamps { last_access, last_modification: Timespec { tv_sec, tv_nsec } };
    Ok(utimensat(CWD, path, &times, AtFlags::SYMLINK_NOFOLLOW)?)
}
