//! Sees whether a step on this machine opens a private file that nothing declares.
//!
//! Steps run just as under Ninja, so they cannot be traced. But inotify tells of each opening of a file,
//! though not by whom. So **every step that is running when a private file is opened is taken to have
//! read it**, and what is written from then until that step ends is private too.
//!
//! A record of each build folder keeps those times for later builds, and the times at which Kiln was
//! building there. An output from any other time is another tool's work, or that of a build that was
//! killed, and nobody knows what went into it.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::Write,
    mem::MaybeUninit,
    ops::RangeInclusive,
    os::fd::OwnedFd,
    path::{Path, PathBuf},
    sync::Arc,
    time::UNIX_EPOCH,
};

use ahash::AHashMap;
use parking_lot::Mutex;
use rustix::{
    fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags},
    io::Errno,
};
use serde::{Deserialize, Serialize};

use super::{Why, rules::Rules, survey::Survey};
use crate::{
    Options,
    farm::{image::Territory, mirror::Stamp, outputs::time_in, paths},
    project::{Project, Step, real_path},
};

/// A longer record loses its older half, which leaves the outputs of those builds unaccounted for.
const MAX_RECORD_BYTES: usize = 1 << 20;
/// A step opens its old output to replace it, so only reading one counts.
const READING: WatchFlags = WatchFlags::ACCESS.union(WatchFlags::CLOSE_NOWRITE);
/// A file can also be given another name without being opened.
const TAKING: WatchFlags = WatchFlags::OPEN
    .union(WatchFlags::ATTRIB)
    .union(WatchFlags::MOVE_SELF)
    .union(WatchFlags::MOVED_FROM);

/// One build's part of the record, which is a line of JSON. Times are by the build folder's clock.
#[derive(Serialize, Deserialize)]
struct Entry {
    /// When it ran steps, unless it could not watch those here.
    watched_ns: Option<RangeInclusive<i64>>,
    /// The [`digest`] of each of the project's files that was private then, if a step ran here.
    watched_files: Option<BTreeSet<u64>>,
    exposures: Vec<Exposure>,
}

fn digest(place: &str) -> u64 {
    u64::from_le_bytes(*blake3::hash(place.as_bytes()).as_bytes().first_chunk().expect("it has 32"))
}

/// A step that was running when a private file was opened.
#[derive(Serialize, Deserialize)]
struct Exposure {
    step: String,
    private: String,
    /// From the step's start to its end.
    time_ns: RangeInclusive<i64>,
}

impl Exposure {
    /// A program can set one of a file's times back, and a later one may move the other on.
    fn covers(&self, stamp: Stamp) -> bool {
        [stamp.modified_ns, stamp.changed_ns].iter().any(|it| self.time_ns.contains(it))
    }
}

/// All copies are one witness. It adds to the record when the last is dropped.
#[derive(Clone)]
pub struct Witness(Arc<Mutex<State>>);

struct State {
    options: Options,
    territory: Territory,
    build_folder: String,
    record_file: Option<PathBuf>,
    /// Each of these is read when it is first needed, so a build with no work pays for neither.
    earlier: Option<Vec<Entry>>,
    survey: Option<Survey>,

    /// When this build began its first step.
    began_ns: Option<i64>,
    watches: Watches,
    /// When each step began that is running here, and has not been exposed, by its name.
    running: AHashMap<String, i64>,
    /// Those of steps that are still running have no end.
    exposures: Vec<Exposure>,
}

enum Watches {
    /// No step has run here yet.
    Unset,
    /// There is nothing private to watch.
    Needless,
    /// With the place that each watch is on.
    Set(OwnedFd, AHashMap<i32, String>),
    /// The kernel has refused one, so this build counts as another tool's.
    Refused,
}

impl Witness {
    pub fn new(options: &Options, project: &Project, territory: Territory) -> Self {
        let name = blake3::hash(project.folder.as_bytes());
        Self(Arc::new(Mutex::new(State {
            options: options.clone(),
            territory,
            build_folder: project.folder.clone(),
            record_file: kiln_client::state_dir().map(|it| it.join(format!("watched/{name}"))),
            earlier: None,
            survey: None,
            began_ns: None,
            watches: Watches::Unset,
            running: AHashMap::new(),
            exposures: Vec::new(),
        })))
    }

    /// Notes that this build is about to write outputs.
    pub fn note_work(&self) {
        let mut state = self.0.lock();
        state.began_ns = state.began_ns.or_else(|| state.now_ns());
    }

    /// `now_ns` is by the build folder's clock.
    pub fn step_starts(&self, project: &Project, step: Step, now_ns: i64) {
        let mut state = self.0.lock();
        state.began_ns.get_or_insert(now_ns);
        if matches!(state.watches, Watches::Unset) {
            state.start_watching(project);
        }
        // What was opened before now is no concern of this step.
        state.take_events();
        state.running.insert(step.name.into(), now_ns);
    }

    pub fn step_stopped(&self, project: &Project, step: Step) {
        let mut state = self.0.lock();
        state.take_events();
        state.running.remove(step.name);
        if let Some(index) = state.exposures.iter().rposition(|it| it.step == step.name) {
            let start_ns = *state.exposures[index].time_ns.start();
            state.exposures[index].time_ns = start_ns..=state.now_ns().unwrap_or(i64::MAX);
            step.outputs().for_each(|it| state.watches.add(project.absolute(it).as_ref(), READING));
        }
    }

    /// Whether the file at `place` is free of what was opened here. If it is a declared output, `maker`
    /// names its step. Otherwise any step may have written it.
    pub fn check(&self, place: &str, maker: Option<&str>) -> Result<(), Why> {
        let mut state = self.0.lock();
        state.take_events();
        let exposures = state.all_exposures();
        let mut suspects =
            exposures.filter(|it| maker.is_none_or(|name| name == it.step)).peekable();
        let Some(stamp) = suspects.peek().and_then(|_| Stamp::at(place)) else { return Ok(()) };
        suspects.find(|it| it.covers(stamp)).map_or(Ok(()), |it| {
            Err(format!("{place} was written as the private file {} was read", it.private).into())
        })
    }

    /// Whether all that is at `place` came from the farm, or was written under a watch on each file that
    /// is private now.
    pub fn saw_made(&self, project: &Project, place: &str) -> bool {
        let Some(Stamp { changed_ns, .. }) = Stamp::at(place) else { return true };
        let mut state = self.0.lock();
        let covers = |time: &Option<RangeInclusive<i64>>| {
            time.as_ref().is_some_and(|it| it.contains(&changed_ns))
        };
        if covers(&state.watched_ns(i64::MAX)) {
            return true;
        }
        let Some(index) = state.earlier().iter().rposition(|it| covers(&it.watched_ns)) else {
            return false;
        };
        state.survey(project);
        let (Some(earlier), Some(survey)) = (&state.earlier, &state.survey) else { return false };
        let were_watched =
            |files: &BTreeSet<u64>| survey.in_project.iter().all(|it| files.contains(&digest(it)));
        earlier[index].watched_files.as_ref().is_none_or(were_watched)
    }

    /// A private file that `step` may have read unwatched: one that it has read before, or the project's.
    pub fn within_reach(&self, project: &Project, step: Step) -> Option<String> {
        let mut state = self.0.lock();
        let read = state.all_exposures().find(|it| it.step == step.name);
        let read = read.map(|it| it.private.clone());
        read.or_else(|| state.survey(project).in_project.first().cloned())
    }
}

impl State {
    fn now_ns(&self) -> Option<i64> {
        Some(time_in(&self.build_folder).ok()?.duration_since(UNIX_EPOCH).ok()?.as_nanos() as i64)
    }

    fn watched_ns(&self, end_ns: i64) -> Option<RangeInclusive<i64>> {
        self.began_ns.filter(|_| !matches!(self.watches, Watches::Refused)).map(|it| it..=end_ns)
    }

    fn survey(&mut self, project: &Project) -> &Survey {
        self.survey.get_or_insert_with(|| {
            let mut rules = Rules::new(&self.options, &project.folder);
            Survey::of(project, &self.options.file, &mut rules, &self.territory)
        })
    }

    fn earlier(&mut self) -> &[Entry] {
        self.earlier.get_or_insert_with(|| {
            let text =
                self.record_file.as_ref().and_then(|it| fs::read(it).ok()).unwrap_or_default();
            text.split(|&it| it == b'\n').filter_map(|it| serde_json::from_slice(it).ok()).collect()
        })
    }

    fn all_exposures(&mut self) -> impl Iterator<Item = &Exposure> {
        self.earlier();
        self.earlier.iter().flatten().flat_map(|it| &it.exposures).chain(&self.exposures)
    }

    fn start_watching(&mut self, project: &Project) {
        let mut watches = Watches::Needless;
        let Survey { in_project, around } = self.survey(project);
        in_project.iter().chain(around).for_each(|it| watches.add_tree(it));
        // A folder's watch follows no symlink. Those of an ignored folder often lead to common programs.
        let keys = around.iter().flat_map(|it| fs::read_dir(real_path(it))).flatten().flatten();
        keys.map(|it| it.path())
            .filter(|it| it.is_symlink())
            .for_each(|it| watches.add(&it, TAKING));
        for exposure in self.all_exposures() {
            let maker =
                project.manifest.find(&exposure.step).and_then(|it| project.manifest.producer(it));
            let outputs = maker.and_then(|it| project.step(it)).into_iter().flat_map(Step::outputs);
            for path in outputs.map(|it| project.absolute(it)) {
                if Stamp::at(&path).is_some_and(|it| exposure.covers(it)) {
                    watches.add(path.as_ref(), READING);
                }
            }
        }
        self.watches = watches;
    }

    /// Exposes the running steps, if anything has been opened since the last look.
    fn take_events(&mut self) {
        let Some(private) = self.watches.take_opened() else { return };
        for (step, start_ns) in self.running.drain() {
            self.exposures.push(Exposure {
                step,
                private: private.clone(),
                time_ns: start_ns..=i64::MAX,
            });
        }
    }

    /// If this fails, later builds take this one's outputs for another tool's.
    fn save(&mut self) -> Option<()> {
        self.began_ns?;
        self.take_events();
        let (end_ns, mut exposures) = (self.now_ns()?, std::mem::take(&mut self.exposures));
        for Exposure { time_ns, .. } in &mut exposures {
            *time_ns = *time_ns.start()..=end_ns.min(*time_ns.end());
        }
        let survey = self.survey.as_ref().filter(|_| !matches!(self.watches, Watches::Unset));
        let watched_files = survey.map(|it| it.in_project.iter().map(|it| digest(it)).collect());
        let entry = Entry { watched_ns: self.watched_ns(end_ns), watched_files, exposures };
        let (path, line) = (self.record_file.as_ref()?, serde_json::to_string(&entry).ok()?);
        fs::create_dir_all(path.parent()?).ok()?;
        let mut file = File::options().append(true).create(true).open(path).ok()?;
        if file.metadata().ok()?.len() > MAX_RECORD_BYTES as u64 {
            let old = fs::read(path).ok()?;
            fs::write(path, &old[old.len() / 2..]).ok()?;
        }
        // A line that was cut short spoils no other.
        file.write_all(format!("\n{line}").as_bytes()).ok()
    }
}

impl Drop for State {
    fn drop(&mut self) {
        self.save();
    }
}

impl Watches {
    /// Watches a file, or all that is below a folder.
    fn add_tree(&mut self, top: &str) {
        let mut unwatched = vec![real_path(top)];
        while let Some(path) = unwatched.pop().filter(|_| !matches!(self, Self::Refused)) {
            self.add(&path, TAKING);
            let entries = fs::read_dir(&path).into_iter().flatten().flatten();
            let folders = entries.filter(|it| it.file_type().is_ok_and(|it| it.is_dir()));
            unwatched.extend(folders.map(|it| it.path()));
        }
    }

    fn add(&mut self, path: &Path, events: WatchFlags) {
        if matches!(self, Self::Needless) {
            let made = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK);
            *self = made.map_or(Self::Refused, |it| Self::Set(it, AHashMap::new()));
        }
        let Self::Set(inotify, places) = self else { return };
        match inotify::add_watch(&*inotify, path, events | WatchFlags::MASK_ADD) {
            Ok(watch) => _ = places.insert(watch, path.to_string_lossy().into()),
            // No step can open it either.
            Err(Errno::NOENT | Errno::ACCESS | Errno::LOOP | Errno::NOTDIR) => {}
            Err(_) => *self = Self::Refused,
        }
    }

    /// One of the files that have been opened since this was last asked.
    fn take_opened(&mut self) -> Option<String> {
        let Self::Set(inotify, places) = self else { return None };
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let (mut events, mut opened) = (inotify::Reader::new(&*inotify, &mut buffer), None);
        while let Ok(event) = events.next() {
            // Listing a folder reads no file, and the other is sent when a file is removed.
            if opened.is_none() && !event.events().intersects(ReadFlags::ISDIR | ReadFlags::IGNORED)
            {
                let place = places.get(&event.wd()).map_or("of an event that was lost", |it| it);
                let name = event.file_name().map(|it| it.to_string_lossy());
                opened = Some(name.map_or(place.into(), |it| paths::join(place, &it)));
            }
        }
        opened
    }
}
