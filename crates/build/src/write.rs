//! Keeps what each place should hold, as far as the job knows, and has `kiln_files` make steps' changes
//! only over that.

use std::{
    collections::BTreeMap,
    fs, io,
    os::unix::fs::{MetadataExt, symlink},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use ahash::AHashSet;
use kiln_command::LeftMode;
use kiln_files::{Access, Applied, Change, Content, Executable, Folder, Found, Refusal, Site};
use kiln_types::Object;
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_OMIT, lstat, utimensat};

use crate::{
    disk::{Disk, State, just_now_ns, nanoseconds},
    error::{At, Result},
    paths,
    sent::Sent,
    shown::Shown,
};

/// A clock that is set back must not hold up the build.
const MAX_TICK: Duration = Duration::from_secs(2);
/// The gap between times that are to differ. A program that holds times as floats still sees it.
pub const MOMENT_NS: i64 = 1000;
/// Files are dated up to this long before the clock's last tick, so that many moments fit in a tick.
const BACKDATING_NS: i64 = 900 * MOMENT_NS;

/// What a step did at each place. A folder that it removed has one for each thing in it.
pub type Effects = BTreeMap<String, Effect>;

pub struct Effect {
    /// What the step was shown, or the old output that was hidden from it.
    pub found: State,
    /// Whether that is a file that would be no loss.
    pub is_spare: bool,
    pub left: State,
    pub blob: Option<Object>,
    /// Where the blob has been downloaded.
    pub staged: Option<PathBuf>,
    /// The permissions that the step chose.
    pub mode: Option<LeftMode>,
    /// The same for all the names of a file that has several.
    pub first_name: Option<String>,
}

/// A step's changes, which can be undone until the job ends.
pub struct Written {
    applied: Applied,
    /// What [`Writer::written`] had before.
    before: Vec<(String, Option<State>)>,
    /// The places at which the disk changed.
    pub places: Vec<String>,
}

pub struct Writer {
    site: Site,
    disk: Arc<Disk>,
    shown: Arc<Shown>,
    sent: Arc<Sent>,
    /// What the job's steps have left, in place of what was sent.
    written: BTreeMap<String, State>,
    /// The last moment that a step has been given.
    pub latest_ns: i64,
    /// The places that steps have left as hard links.
    linked: AHashSet<String>,
    link_count: u64,
    /// The places that the job's steps have changed, even if that left the same bytes.
    pub changed: AHashSet<String>,
}

/// Gives a time that no write so far is after, and every later one is.
pub async fn next_tick_ns() -> i64 {
    let now_ns = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
    let began = Instant::now();
    while just_now_ns() < now_ns as i64 && began.elapsed() < MAX_TICK {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    just_now_ns()
}

impl Effect {
    /// Whether the step replaced or removed something that may be the user's.
    pub fn displaces_work(&self) -> bool {
        matches!(self.found, State::File { .. } | State::Symlink(_))
            && self.found != self.left
            && !self.is_spare
    }

    /// Whether the step only opened or touched what it was shown.
    pub fn changes_nothing(&self) -> bool {
        self.found == self.left && !self.is_spare
    }
}

impl Writer {
    /// The build folder must be locked.
    pub fn new(shown: Arc<Shown>, sent: Arc<Sent>, disk: Arc<Disk>) -> Result<Self> {
        let folder = &shown.build_folder;
        let tops = shown.choice.folders.iter().map(|it| paths::relative(it, folder)).collect();
        let (site, latest_ns) = (Site::open(folder.as_ref(), tops).at(folder)?, just_now_ns());
        let (written, linked, link_count, changed) = Default::default();
        Ok(Self { site, disk, shown, sent, written, latest_ns, linked, link_count, changed })
    }

    pub fn staging(&self) -> PathBuf {
        self.site.staging_path()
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

    /// What is at `place` unless something other than the build has changed it, if that is known.
    fn expected(&self, place: &str) -> Option<State> {
        let known = self.written.get(place).or_else(|| self.shown.hidden.0.get(place));
        known.cloned().or_else(|| self.sent.state(place))
    }

    /// Whether something other than the build has changed a place that a step looked at, or changed.
    pub fn is_edited(&self, place: &str) -> bool {
        self.expected(place).is_some_and(|it| content(&it) != content(&self.disk.state(place)))
    }

    fn is_hidden(&self, place: &str) -> bool {
        self.shown.hidden.contains(place) && !self.written.contains_key(place)
    }

    pub fn no_effect(&self, place: &str) -> Effect {
        let (found, is_spare) =
            (self.expected(place).unwrap_or(State::Missing), self.is_hidden(place));
        let (blob, staged, mode, first_name) = Default::default();
        Effect { left: found.clone(), found, is_spare, blob, staged, mode, first_name }
    }

    /// The places below `folder` that are the build's, although no tree has them.
    pub fn unsent_below<'a>(&'a self, folder: &'a str) -> impl Iterator<Item = &'a String> {
        paths::keys_below(&self.written, folder).chain(self.shown.hidden.below(folder))
    }

    /// Notes a depfile or a response file that the build itself has written or removed.
    pub fn adopt(&mut self, place: String) {
        self.written.insert(place.clone(), self.disk.state(&place));
    }

    /// Whether a file or a symlink must be put at `place`. One that is right already keeps its inode.
    pub fn must_put(&self, place: &str, effect: &Effect) -> bool {
        let is_parted = || {
            effect.first_name.is_none()
                && fs::symlink_metadata(place).is_ok_and(|it| it.nlink() > 1)
        };
        match effect.left {
            State::File { .. } | State::Symlink(_) if effect.found != effect.left => true,
            State::File { .. } if self.disk.state(place) == effect.left => is_parted(),
            State::File { .. } => effect.is_spare,
            _ => false,
        }
    }

    /// Makes all of a step's changes and the `folders`, or none. Each file that must be put has been
    /// downloaded. It gets the time in `time_of`.
    pub fn write(
        &mut self,
        effects: &Effects,
        folders: &[String],
        time_of: impl Fn(&str) -> i64,
    ) -> Result<Written, Refusal> {
        let mut changes = BTreeMap::new();
        for (place, effect) in effects {
            let change = self.change(place, effect, time_of(place));
            let named = |it: io::Error| io::Error::new(it.kind(), format!("{place}: {it}"));
            changes.insert(&**place, change.map_err(named)?);
        }
        self.join_links(effects, &mut changes);
        let made =
            changes.iter().filter(|it| it.1.staged.is_some() || it.1.left == Content::Folder);
        let above = made.map(|it| paths::parent(it.0)).chain(folders.iter().map(String::as_str));
        for folder in AHashSet::from_iter(above) {
            let missing = paths::ancestors(folder).take_while(|it| !Path::new(it).is_dir());
            missing.for_each(|it| _ = changes.entry(it).or_insert_with(new_folder));
        }
        let path_of = |place: &str| paths::relative(place, &self.shown.build_folder);
        let places = BTreeMap::from_iter(changes.keys().map(|&it| (path_of(it), it)));
        let by_path = changes.into_iter().map(|(place, it)| (path_of(place), it));
        // The folders around the build folder are there, and have no name to be changed by.
        let mut applied =
            self.site.apply(&by_path.filter(|it| it.0.file_name().is_some()).collect())?;
        self.site.discard(&mut applied, |path| self.is_hidden(places[path]));
        let touched = Vec::from_iter(applied.paths().map(|it| places[it].to_owned()));
        for place in &touched {
            if let Some(&Effect { left: State::File { handle, .. }, .. }) = effects.get(place)
                && let Ok(stat) = lstat(place)
                && nanoseconds(stat.st_mtime, stat.st_mtime_nsec as i64) == time_of(place)
            {
                self.disk.note_written(place, &stat, handle);
            }
        }
        let note = |place: &str| {
            let left = effects.get(place).map_or(State::Folder, |it| it.left.clone());
            (place.to_owned(), self.written.insert(place.into(), left))
        };
        Ok(Written { applied, before: places.into_values().map(note).collect(), places: touched })
    }

    fn change(&mut self, place: &str, effect: &Effect, time_ns: i64) -> io::Result<Change> {
        let left = content(&effect.left);
        // An output that is made anew does not keep what an earlier command granted.
        let limit = match (&effect.left, &effect.staged) {
            _ if !self.is_hidden(place) => u32::MAX,
            (_, Some(staged)) => staged.metadata()?.mode(),
            (&State::File { executable, .. }, None) => kiln_files::ModeTable::usual(executable),
            (_, None) => u32::MAX,
        };
        let staged = match (&effect.left, &effect.staged) {
            _ if !self.must_put(place, effect) => None,
            (State::Symlink(target), _) => Some(self.stage_link(|it| symlink(target, it))?),
            (_, Some(staged)) => {
                set_time(staged, time_ns)?;
                staged.file_name().map(PathBuf::from)
            }
            (_, None) => None,
        };
        let found = match effect.found {
            State::File { handle, .. } if effect.is_spare => {
                Found::Spare(handle, self.disk.stamp_for(place, handle))
            }
            _ => Found::Shown(content(&effect.found)),
        };
        let inherited = Access::Inherited { executable: Executable::AsStaged, limit };
        let access = effect.mode.map_or(inherited, |it| Access::chosen(it, &left));
        Ok(Change { found, left, staged, access })
    }

    /// Returns its name in the staging folder.
    fn stage_link(&mut self, make: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<PathBuf> {
        self.link_count += 1;
        let name = PathBuf::from(format!("link-{}", self.link_count));
        make(&self.staging().join(&name)).map(|()| name)
    }

    /// Makes one file of each that has several names. The oldest stays, since it may be a source.
    fn join_links<'a>(&mut self, effects: &'a Effects, changes: &mut BTreeMap<&'a str, Change>) {
        let mut files = BTreeMap::<_, Vec<&str>>::new();
        for (place, effect) in effects {
            let is_equal = |it: &&String| effects.get(*it).is_some_and(|it| it.left == effect.left);
            if let Some(first) = effect.first_name.as_ref().filter(is_equal)
                && (changes[&**place].staged.is_some() || self.disk.state(place) == effect.left)
            {
                files.entry(first).or_default().push(place);
            }
        }
        for places in files.into_values() {
            self.linked.extend(places.iter().map(|&it| it.into()));
            let source = |place: &str| match &changes[place].staged {
                Some(staged) => (true, None, self.staging().join(staged)),
                None => (
                    false,
                    fs::symlink_metadata(place).and_then(|it| it.modified()).ok(),
                    place.into(),
                ),
            };
            let sources = Vec::from_iter(places.into_iter().map(|it| (source(it), it)));
            let Some(((.., oldest), _)) = sources.iter().min() else { continue };
            let inode = |it: &Path| fs::symlink_metadata(it).ok().map(|it| (it.dev(), it.ino()));
            for (_, place) in sources.iter().filter(|it| inode(&it.0.2) != inode(oldest)) {
                // Where the file system cannot link them, they stay copies.
                if let Ok(link) = self.stage_link(|it| fs::hard_link(oldest, it))
                    && let Some(change) = changes.get_mut(place)
                {
                    change.staged = Some(link);
                    if !oldest.starts_with(self.staging()) {
                        change.access = Access::Untouched;
                    }
                }
            }
        }
    }

    /// Takes back all of a step's changes, or none if the user has changed one of its files since.
    pub fn undo(&mut self, written: &Written) -> Result<(), Refusal> {
        self.site.undo(&written.applied)?;
        for (place, before) in &written.before {
            match before {
                Some(state) => self.written.insert(place.clone(), state.clone()),
                None => self.written.remove(place),
            };
        }
        Ok(())
    }

    /// Sets the time of a file or a folder, unless it is a link, whose time may be a source's too.
    pub fn touch(&self, place: &str, time_ns: i64) -> io::Result<()> {
        if self.linked.contains(place) { Ok(()) } else { self.date(place, time_ns) }
    }

    /// Gives a file or a folder the time that a step left on it, under all of its names.
    pub fn date(&self, place: &str, time_ns: i64) -> io::Result<()> {
        let differs = |it: fs::Metadata| nanoseconds(it.mtime(), it.mtime_nsec()) != time_ns;
        if !fs::symlink_metadata(place).is_ok_and(differs)
            || self.is_edited(place)
            || Folder::open("/".as_ref())?.descend(paths::parent(place)[1..].as_ref()).is_err()
        {
            return Ok(());
        }
        match set_time(place.as_ref(), time_ns) {
            // Others may write in a folder, but only its owner may date it.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
            set => set,
        }
    }
}

fn new_folder() -> Change {
    let (found, access) = (Found::Shown(Content::Nothing), Access::Untouched);
    Change { found, left: Content::Folder, staged: None, access }
}

fn content(state: &State) -> Content {
    match state {
        State::Missing => Content::Nothing,
        State::Folder | State::Listing(_) => Content::Folder,
        State::Symlink(target) => Content::Symlink(target.into()),
        State::File { handle, .. } => Content::File(*handle),
        State::Status { .. } | State::Other | State::Lost => Content::Other,
    }
}

pub fn set_time(path: &Path, time_ns: i64) -> io::Result<()> {
    let (tv_sec, tv_nsec) = (time_ns.div_euclid(1_000_000_000), time_ns.rem_euclid(1_000_000_000));
    let last_access = Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT };
    let times = Timestamps { last_access, last_modification: Timespec { tv_sec, tv_nsec } };
    Ok(utimensat(CWD, path, &times, AtFlags::SYMLINK_NOFOLLOW)?)
}
