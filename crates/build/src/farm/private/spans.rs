//! When a project's steps have run on this machine.
//!
//! A step may write files that it does not declare. If version control has nothing to say about those, as in
//! a tarball, only their times tell them from the user's work. So each project has a record of the spans in which its steps ran. A span is noted before its first step
//! starts, so a build that is killed leaves one too. Ninja's log adds the steps that Ninja ran.

use std::{
    fs::{self, File},
    io::Write,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use ahash::{AHashMap, AHashSet};
use kiln_ninja::EdgeId;
use parking_lot::Mutex;

use crate::{
    farm::{
        command::{Command, is_script},
        list::is_broad,
        mirror::now_ns,
        paths,
    },
    logs::{Clock, CommandLog, Entry},
    project::{Project, Step},
};

/// The file of the steps' spans that have ended, one to a line. One that has not is a file of its own.
const ENDED: &str = "ended";
/// The longest tick of the clock that dates files, and the precision of Ninja's log.
const TICK_NS: i64 = 10_000_000;
const MS_NS: i64 = 1_000_000;

/// By the clock of the build folder's file system, in nanoseconds.
type Span = RangeInclusive<i64>;

/// What went on during a span.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Activity {
    /// Compiles, links and archives, which write only into the build folder, and no sources.
    Compiles,
    /// Any other steps.
    Scripts,
    /// Kiln was building, or nothing was written to Ninja's log. The log's entries from then are Kiln's own.
    /// That says nothing of another build folder's log, so each folder has its own file of these.
    Build,
}

impl Activity {
    const ALL: [Self; 3] = [Self::Compiles, Self::Scripts, Self::Build];

    fn name(self) -> &'static str {
        ["compiles", "scripts", "build"][self as usize]
    }

    /// Reads a line such as `scripts 17 42`, or the name of an open span's file, which has no end.
    fn parse(text: &str) -> Option<(Self, Span)> {
        let mut words = text.split(' ');
        let (name, start_ns) = (words.next()?, words.next()?.parse().ok()?);
        let end_ns = words.next().map_or(Ok(i64::MAX), str::parse).ok()?;
        Some((Self::ALL.into_iter().find(|it| it.name() == name)?, start_ns..=end_ns))
    }
}

/// Keeps the record for one build. All copies are one.
///
/// If the record cannot be written, later builds go by Ninja's log.
#[derive(Clone)]
pub struct Spans(Arc<Mutex<Recorder>>);

struct Recorder {
    build_folder: String,
    build_file: String,
    record: Option<PathBuf>,
    clock: Clock,
    /// When this build was asked for.
    asked_ns: i64,
    /// When Ninja's log was last written before that.
    logged_ns: Option<i64>,
    /// The start of its [`Activity::Build`], once it has started or sent a step.
    began_ns: Option<i64>,
    /// The start of each open span, and its file, which is locked while this process lives.
    open: AHashMap<Activity, (i64, Option<File>)>,
    running_scripts: AHashSet<EdgeId>,
    /// Whether each program is a script.
    programs: AHashMap<String, bool>,
    /// This build's spans that have ended.
    ended: Vec<(Activity, Span)>,
}

impl Spans {
    pub fn new(project: &Project, build_file: &str) -> Self {
        // A script may write among the sources, where another build folder's compiles find its work.
        let top = project.top_folder(build_file).unwrap_or_else(|| top_by_inputs(project));
        let name = blake3::hash(top.as_bytes());
        Self(Arc::new(Mutex::new(Recorder {
            build_folder: project.folder.clone(),
            build_file: kiln_ninja::canonical(build_file),
            record: kiln_client::state_dir().map(|it| it.join(format!("steps/{name}"))),
            clock: Clock::new(project),
            asked_ns: now_ns(),
            logged_ns: project
                .log_folder()
                .join(".ninja_log")
                .to_str()
                .and_then(|it| project.modified_ns(it)),
            began_ns: None,
            open: AHashMap::new(),
            running_scripts: AHashSet::new(),
            programs: AHashMap::new(),
            ended: Vec::new(),
        })))
    }

    /// To be called before any step starts or is sent, at `time_ns` by the build folder's clock.
    pub fn begin(&self, time_ns: i64) {
        self.0.lock().begin(time_ns);
    }

    /// To be called before a step's command starts on this machine.
    pub fn step_starts(&self, step: Step, time_ns: i64) {
        let mut this = self.0.lock();
        this.begin(time_ns);
        match this.activity_of(step) {
            None => this.close(Activity::Compiles),
            Some(activity) => {
                this.running_scripts.extend((activity == Activity::Scripts).then_some(step.id));
                this.open(activity, time_ns);
            }
        }
    }

    /// To be called once that command has ended, however it did.
    pub fn step_stopped(&self, id: EdgeId) {
        let mut this = self.0.lock();
        if this.running_scripts.remove(&id) && this.running_scripts.is_empty() {
            this.close(Activity::Scripts);
        }
    }

    /// To be called when no step is running, and none is to follow soon.
    pub fn end(&self) {
        let mut this = self.0.lock();
        this.close(Activity::Scripts);
        this.close(Activity::Compiles);
        if let Some(began_ns) = this.began_ns.take() {
            // A source that is saved just after the build must not have the time of its last script.
            let scripts = this.ended.iter().filter(|it| it.0 == Activity::Scripts);
            let last_ns = scripts.map(|it| *it.1.end()).max().unwrap_or(i64::MIN);
            let end_ns = this.time_after(last_ns);
            this.append(Activity::Build, began_ns..=end_ns);
        }
    }

    /// Whether a step writes the build file.
    pub fn is_generator(&self, step: Step) -> bool {
        self.0.lock().is_generator(step)
    }

    /// Whether a step may do anything, unlike a compile, a link or an archive.
    pub fn is_script(&self, step: Step) -> bool {
        self.0.lock().activity_of(step) == Some(Activity::Scripts)
    }

    /// The spans from before now. `lines` are all those of Ninja's `log`, in order.
    pub fn earlier(
        &self,
        project: &Project,
        log: Option<&CommandLog>,
        lines: &[(String, Entry)],
    ) -> Past {
        let mut this = self.0.lock();
        let mut all = this.read();
        let builds = all.iter().filter(|it| it.0 == Activity::Build).map(|it| it.1.clone());
        let builds = Times::new(builds.chain(this.began_ns.map(|it| it..=i64::MAX)));
        let by_ninja = lines.iter().filter(|it| !builds.has(it.1.time_ns));
        let steps = Vec::from_iter(by_ninja.map(|(output, entry)| {
            let maker = project.manifest.find(output).and_then(|it| project.manifest.producer(it));
            (maker.and_then(|it| project.step(it)), *entry)
        }));
        // CMake and Meson have Ninja write the outputs' times over the logged ones.
        let may_be_restated = project.top_folder(&this.build_file).is_some();
        let is_dated_by_start = |step: Option<Step>, entry: &Entry| {
            let is_own =
                |it: &str| may_be_restated && project.modified_ns(it) == Some(entry.time_ns);
            log.is_some_and(|it| !it.is_dated_by_outputs())
                && step.is_some_and(|it| !it.command.restat && !it.outputs().any(is_own))
        };
        let entries = steps.iter().map(|(step, entry)| (*entry, is_dated_by_start(*step, entry)));
        let written_ns = project.modified_ns(&this.build_file).unwrap_or(i64::MAX);
        let entries = with_dates(entries.collect());
        for ((step, _), (time_ns, span)) in steps.iter().zip(logged_spans(entries)) {
            // A step ends before it is logged, and starts after the build file that it comes from is written.
            let last = builds.next_start(time_ns).map_or(i64::MAX, |it| it - 1);
            let first = if written_ns < time_ns { written_ns + 1 } else { i64::MIN };
            let span = first.max(*span.start())..=last.min(*span.end());
            let activity = step.map_or(Some(Activity::Scripts), |it| this.activity_of(it));
            all.extend(activity.map(|it| (it, span)));
        }
        let of = |kind| Times::new(all.iter().filter(|it| it.0 == kind).map(|it| it.1.clone()));
        Past { compiles: of(Activity::Compiles), scripts: of(Activity::Scripts) }
    }

    /// Whether this build had a script running at that time, or any step if `counts_compiles`.
    pub fn has(&self, time_ns: i64, counts_compiles: bool) -> bool {
        let this = self.0.lock();
        let open = this.open.iter().map(|(activity, it)| (*activity, it.0..=i64::MAX));
        open.chain(this.ended.iter().cloned()).any(|(activity, span)| {
            (counts_compiles || activity == Activity::Scripts) && span.contains(&time_ns)
        })
    }
}

impl Recorder {
    fn is_generator(&self, step: Step) -> bool {
        step.command.generator && step.outputs().any(|it| it == self.build_file)
    }

    fn activity_of(&mut self, step: Step) -> Option<Activity> {
        if self.is_generator(step) {
            return None;
        }
        let command = Command::of(step, &self.build_folder);
        let mut is_wrapper = |program: String| {
            *self.programs.entry(program).or_insert_with_key(|it| is_script(it) == Some(true))
        };
        let is_declared = |path: &str| step.outputs().any(|it| it == kiln_ninja::canonical(path));
        let mut pairs = command.words().zip(command.words().skip(1));
        let is_compile = command.is_compile()
            && pairs.all(|(flag, path)| flag != "-o" || is_declared(path))
            && !command.line.contains('>')
            && !command.words().any(|it| it.contains("-save-temps"))
            && !command.program_paths().into_iter().any(&mut is_wrapper);
        Some(if is_compile { Activity::Compiles } else { Activity::Scripts })
    }

    fn clock_ns(&mut self) -> i64 {
        self.clock.now_ns().unwrap_or_else(|_| now_ns())
    }

    /// Waits until files get a later time than this, unless their clock is far from this machine's.
    fn time_after(&mut self, time_ns: i64) -> i64 {
        loop {
            let clock_ns = self.clock_ns();
            if clock_ns > time_ns || now_ns().abs_diff(time_ns) > 2 * TICK_NS as u64 {
                return clock_ns;
            }
            std::thread::sleep(Duration::from_micros(100));
        }
    }

    /// Ends the spans that killed builds have left open. Their steps may have run on until now.
    fn begin(&mut self, time_ns: i64) {
        if self.began_ns.is_some() {
            return;
        }
        self.began_ns = Some(self.logged_ns.map_or(time_ns, |it| time_ns.min(it + 1)));
        for (path, activity, span) in self.unended() {
            if File::open(&path).is_ok_and(|it| it.try_lock().is_ok())
                && self.append(activity, *span.start()..=time_ns).is_some()
            {
                _ = fs::remove_file(path);
            }
        }
    }

    fn open(&mut self, activity: Activity, mut start_ns: i64) {
        if self.open.contains_key(&activity) {
            return;
        }
        // A source that was saved just before the build must not have the time of its first script.
        if activity == Activity::Scripts && start_ns <= self.asked_ns {
            start_ns = self.time_after(self.asked_ns);
        }
        let create = |path: PathBuf| {
            fs::create_dir_all(path.parent()?).ok()?;
            File::create(path).ok().filter(|it| it.lock_shared().is_ok())
        };
        let file = self.path_of(activity, start_ns).and_then(create);
        self.open.insert(activity, (start_ns, file));
    }

    fn close(&mut self, activity: Activity) {
        let Some((start_ns, _lock)) = self.open.remove(&activity) else { return };
        let span = start_ns..=self.clock_ns();
        if self.append(activity, span.clone()).is_some() {
            self.path_of(activity, start_ns).map(fs::remove_file);
        }
        self.ended.push((activity, span));
    }

    fn path_of(&self, activity: Activity, start_ns: i64) -> Option<PathBuf> {
        Some(self.record.as_ref()?.join(format!("{} {start_ns}", activity.name())))
    }

    /// The name of the file that has this activity's spans, once they have ended.
    fn file_of(&self, activity: Activity) -> String {
        match activity {
            Activity::Build => format!("builds-{}", blake3::hash(self.build_folder.as_bytes())),
            Activity::Compiles | Activity::Scripts => ENDED.into(),
        }
    }

    fn append(&self, activity: Activity, span: Span) -> Option<()> {
        let folder = self.record.as_ref()?;
        fs::create_dir_all(folder).ok()?;
        let path = folder.join(self.file_of(activity));
        let mut file = File::options().append(true).create(true).open(path).ok()?;
        // A line that was cut short spoils no other.
        let line = format!("\n{} {} {}", activity.name(), span.start(), span.end());
        file.write_all(line.as_bytes()).ok()
    }

    fn unended(&self) -> Vec<(PathBuf, Activity, Span)> {
        let entries = self.record.iter().flat_map(fs::read_dir).flatten().flatten();
        let parse = |path: &Path| Activity::parse(path.file_name()?.to_str()?);
        let spans = entries.map(|it| it.path()).filter_map(|it| Some((parse(&it)?, it)));
        spans.map(|((activity, span), path)| (path, activity, span)).collect()
    }

    /// All that the record has, but for this build's open spans.
    fn read(&self) -> Vec<(Activity, Span)> {
        let is_own = |activity, span: &Span| {
            self.open.get(&activity).is_some_and(|it| it.0 == *span.start())
        };
        let open = self.unended().into_iter().filter(|it| !is_own(it.1, &it.2));
        let open = Vec::from_iter(open.map(|it| (it.1, it.2)));
        let bytes = [Activity::Scripts, Activity::Build].map(|activity| {
            let path = self.record.as_ref().map(|it| it.join(self.file_of(activity)));
            path.and_then(|it| fs::read(it).ok()).unwrap_or_default()
        });
        let text = String::from_utf8_lossy(&bytes.concat()).into_owned();
        let ended = text.lines().filter_map(Activity::parse).filter(|it| *it.1.end() != i64::MAX);
        ended.chain(open).collect()
    }
}

/// The folder that a build file's inputs share with it, or the last on the way that holds only one project.
pub fn top_by_inputs(project: &Project) -> String {
    let manifest = &project.manifest;
    let inputs = manifest.edges().iter().flat_map(|it| it.explicit_inputs());
    let climb = |path: &str| {
        let mut folders = paths::ancestors(&project.folder).take_while(|it| !is_broad(it));
        match path.starts_with('/') {
            true => folders.position(|it| paths::is_within(path, it)).unwrap_or(0),
            false => path.split('/').take_while(|it| *it == "..").count(),
        }
    };
    let height = inputs.map(|&it| climb(manifest.path(it))).max().unwrap_or(0);
    let folders = paths::ancestors(&project.folder).take(height + 1);
    folders.take_while(|it| !is_broad(it)).last().unwrap_or(&project.folder).into()
}

/// When steps ran before this build's list of files was made.
pub struct Past {
    pub compiles: Times,
    pub scripts: Times,
}

/// Spans that do not overlap, in order.
pub struct Times(Vec<Span>);

impl Times {
    fn new(spans: impl Iterator<Item = Span>) -> Self {
        let (mut spans, mut merged) = (Vec::from_iter(spans), Vec::<Span>::new());
        spans.sort_unstable_by_key(|it| *it.start());
        for span in spans {
            match merged.last_mut().filter(|it| span.start() <= it.end()) {
                Some(last) => *last = *last.start()..=*last.end().max(span.end()),
                None => merged.push(span),
            }
        }
        Self(merged)
    }

    fn next_start(&self, time_ns: i64) -> Option<i64> {
        self.0.get(self.0.partition_point(|it| *it.start() <= time_ns)).map(|it| *it.start())
    }

    pub fn has(&self, time_ns: i64) -> bool {
        let index = self.0.partition_point(|it| *it.end() < time_ns);
        self.0.get(index).is_some_and(|it| it.contains(&time_ns))
    }
}

/// An entry, with the one that dates its build, and whether that one's time is its step's start and not just
/// some moment of it.
type Dated = (Entry, (Entry, bool));

/// Ninja 1.11 logs no time for a step that leaves no output, such as a custom target of CMake's. Entries
/// are logged as they end, so the next one dates it, unless that ends earlier and so is of another build.
fn with_dates(entries: Vec<(Entry, bool)>) -> Vec<Dated> {
    let mut dated = Vec::<Dated>::new();
    for (entry, is_start) in entries.into_iter().rev() {
        let next = dated.last().filter(|it| entry.time_ns == 0 && entry.end_ms <= it.0.end_ms);
        dated.push((entry, next.map_or((entry, is_start), |it| it.1)));
    }
    dated.reverse();
    dated
}

/// For each entry, the time that dates it, and when its step may have run.
///
/// An entry counts from the start of its build, so it bounds that start. The entries of one build follow
/// each other, and together bound it closely.
fn logged_spans(entries: Vec<Dated>) -> Vec<(i64, Span)> {
    let ns = |ms: u64| ms.min(u32::MAX.into()) as i64 * MS_NS;
    let mut builds = Vec::<(Span, Vec<(Entry, i64)>)>::new();
    for (entry, (date, is_start)) in entries {
        let latest = date.time_ns.saturating_sub(ns(date.start_ms));
        let earliest = if is_start { latest } else { date.time_ns.saturating_sub(ns(date.end_ms)) };
        let bounds = earliest.saturating_sub(MS_NS)..=latest.saturating_add(TICK_NS);
        let both = |it: &Span| *it.start().max(bounds.start())..=*it.end().min(bounds.end());
        match builds.last_mut().filter(|it| !both(&it.0).is_empty()) {
            Some((start, entries)) => {
                *start = both(start);
                entries.push((entry, date.time_ns));
            }
            None => builds.push((bounds, vec![(entry, date.time_ns)])),
        }
    }
    let spans = builds.iter().flat_map(|(start, entries)| {
        entries.iter().map(|&(it, time_ns)| {
            // The file that dates a step may have been written a tick after another of its files.
            let first = start.start().saturating_add(ns(it.start_ms)).min(time_ns);
            (time_ns, first..=start.end().saturating_add(ns(it.end_ms) + MS_NS))
        })
    });
    spans.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn entry(start_ms: u64, end_ms: u64, time_ms: i64, is_start: bool) -> (Entry, bool) {
        (Entry { start_ms, end_ms, time_ns: time_ms * MS_NS, command_hash: 0 }, is_start)
    }

    fn in_ms(entries: &[(Entry, bool)]) -> Vec<[i64; 2]> {
        let spans = logged_spans(with_dates(entries.into())).into_iter();
        Vec::from_iter(spans.map(|(_, it)| [it.start(), it.end()].map(|it| it / MS_NS)))
    }

    #[test]
    fn an_entry_that_is_dated_by_its_start_bounds_the_others_of_its_build() {
        let (script, compile) = (entry(100, 600, 5400, false), entry(600, 700, 5600, true));
        assert_eq!(in_ms(&[script]), [[4899, 5911]]);
        assert_eq!(in_ms(&[script, compile])[0], [5099, 5611]);
        assert_eq!(in_ms(&[script, entry(0, 100, 9000, true)]), [[4899, 5911], [8999, 9111]]);
    }

    #[test]
    fn an_entry_without_a_time_is_dated_by_the_next_of_its_build() {
        let (target, compile) = (entry(100, 600, 0, false), entry(600, 700, 5700, false));
        assert_eq!(in_ms(&[target, target, compile]), [[5099, 5711], [5099, 5711], [5599, 5811]]);
        assert!(in_ms(&[target, entry(0, 100, 9000, false)])[0][1] < 1000);
    }
}
