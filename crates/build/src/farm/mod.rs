//! Runs on a farm the steps that it is handed, and says whether each result may be used.
//!
//! It never decides what is stale, and never writes Ninja's logs. A step that it cannot vouch for is
//! handed back untouched, to run on this machine.
//!
//! | Module | Its job |
//! |---|---|
//! | `command`, `ccache` | Whether a step may go, and what its words name. |
//! | `list`, `private` | Which files are sent, and which never are. |
//! | `held_back` | What to tell the user of the files that were not. |
//! | `replay` | How the farm gets what a step has made here. |
//! | `system`, `toolchain` | Which of this machine's tools, headers and libraries steps are likely to need. |
//! | `remembered` | What the last build in this folder sent. |
//! | `variables`, `image`, `mirror` | What steps see: variables, the system's files and the project's. |
//! | `sharing` | How checkouts at different paths share compiles. |
//! | `trip`, `cores` | What each try of a step asks for. |
//! | `job` | Opens the build's one job, keeps it alive and closes it. |
//! | `session` | Uploads a batch, adds it to the job, and follows it. |
//! | `shortage` | Whether the farm is so small or busy that this machine should help. |
//! | `accept` | The one rule by which a result is used. |
//! | `outputs` | Downloads a result, and puts it in place. |
//! | `overtaken` | The one case in which a step that was not accepted must not run here. |
//! | `safekeeping` | Saves what such a step might destroy, if it does run here. |
//! | `retry`, `memory` | Whether a step that was not accepted gets another try. |

mod accept;
mod ccache;
mod command;
mod cores;
mod held_back;
mod image;
mod job;
mod list;
mod memory;
mod mirror;
mod outputs;
mod overtaken;
mod paths;
mod private;
mod remembered;
mod replay;
mod retry;
mod safekeeping;
mod session;
mod sharing;
mod shortage;
mod system;
mod toolchain;
mod trip;
mod variables;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use ahash::{AHashMap, AHashSet};
use futures::future::LocalBoxFuture;
use kiln_client::Client;
use kiln_driver::{LocalStep, MAX_COMMANDS, Plan, Verdict};
use kiln_ninja::EdgeId;
use kiln_types::{JobId, Object, Outcome, TaskId};
use parking_lot::Mutex;
use tokio::{
    sync::{
        mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
        watch,
    },
    task::JoinSet,
    time::{Instant, sleep_until, timeout},
};
use tokio_util::sync::CancellationToken;

pub use self::safekeeping::Safekeeping;
use self::{
    accept::{Searched, View},
    ccache::Ccache,
    command::{Command, Kind},
    held_back::HeldBack,
    image::Territory,
    job::Keeper,
    list::List,
    memory::MemorySearch,
    mirror::{Node, Stamp},
    paths::Resolver,
    private::{Rules, Uploads},
    replay::Replays,
    session::{Batch, Download, Event, Session},
    trip::{Phase, Setting, Trip},
    variables::Variables,
};
pub use self::{job::is_sought, sharing::PLACEHOLDER, shortage::Shortage};
use crate::{
    Options, Strategy,
    error::{Error, Result},
    project::{Project, Step},
    run::patterns::Patterns,
};

/// While other steps are out, a batch waits this long after the last one, so that batches stay few.
const BATCH_PAUSE: Duration = Duration::from_millis(20);
const REPLAY_URGENCY: Duration = Duration::from_secs(600);
/// How long the end of a build waits for its job to end, unless somebody will look for that.
const CLOSING_TIME: Duration = Duration::from_secs(3);

/// Connects to the farm, or says why it cannot. It is first polled once a step has been sent.
pub type Connect<'a> = LocalBoxFuture<'a, Result<Client, String>>;

/// Where a step may run. The caller has already kept generator and `--local` steps.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Placement {
    /// It is no compile, link or archive, and `--remote` does not name it.
    Here,
    /// It would go, but for this reason, such as `-march=native`.
    Kept(String),
    /// It may be sent.
    Anywhere,
}

/// A stale step whose inputs are all on disk. The caller has made its outputs' folders and written
/// its response file, as for a step that runs here.
pub struct Ready<'a> {
    pub step: Step<'a>,
    /// What its depfile named when it last ran, from the build folder or absolute.
    pub deps: Vec<&'a str>,
    /// About how long it takes, and how long the longest path after it does. These are only hints.
    pub cost: Duration,
    pub cost_after: Duration,
}

/// What the farm has to say.
pub enum News {
    /// This much of the image has been read.
    Sending { read_bytes: u64 },
    /// The build has this job, and steps can be sent. After an outage, it is said again.
    Opened(JobId),
    /// This job has the build's outcome. It comes only from [`Farm::close`].
    Recorded(JobId),
    /// The job has been ended from outside, and the build is to stop with this error.
    Stopped(Error),
    /// A sentence for the user, such as of a missing edge.
    Warning(String),
    /// How more steps could go to the farm. It comes only from [`Farm::close`].
    Advice(String),
    /// Which steps wait for a slot, if this machine should take some back. It replaces the last such news.
    Short(Shortage),
    /// Each step that is sent gets exactly one of these.
    Answer(EdgeId, Answer),
}

/// What became of a step on the farm.
pub enum Answer {
    /// It succeeded, and did what it would have done here.
    Accepted(Accepted),
    /// Nothing here has changed, and the step is to run here.
    Discarded {
        /// A clause, such as "it exited with 1".
        reason: String,
        /// What it printed, if it failed.
        messages: Vec<u8>,
    },
    /// The same, because that is quicker. It has not been sent.
    Kept(String),
    /// The same, because the farm cannot be used for now.
    Unsent(String),
    /// Nothing here has changed, but to run the step now would undo what the user has done since it
    /// began. It is to fail, for this reason.
    Overtaken(String),
    /// [`Farm::withdraw`] has taken it back, and it is to run here.
    Withdrawn,
}

/// A result whose files have been downloaded. Dropping it deletes them.
pub struct Accepted {
    /// What the step printed.
    pub messages: Vec<u8>,
    /// Whether this is an earlier result.
    pub is_reused: bool,
    /// How long it ran.
    pub duration: Duration,
    download: Download,
}

/// How far the way to the farm is open.
enum Link<'a> {
    Closed(Connect<'a>),
    /// The job is being opened.
    Opening,
    Open(Box<Session>),
    /// Every step is handed back at once, for this reason.
    Down(String),
}

/// The farm, as one build uses it. A regenerated build file needs a new one.
pub struct Farm<'a> {
    options: Options,
    /// The steps that `--cache=shared` is about.
    declared: Patterns,
    uploads: Arc<Uploads>,
    build_folder: String,
    territory: Territory,
    variables: Arc<Variables>,
    /// Whether each program that a command names is a script.
    scripts: AHashMap<String, bool>,
    /// The commands of the steps that may be sent, and have yet to be.
    placed: AHashMap<EdgeId, Command>,
    /// Under `--image`, why each compile that is about to be sent cannot be. It fails instead.
    refused: AHashMap<EdgeId, String>,
    ccache: Ccache,
    /// This is made when the first step is sent, so a build that stays here pays nothing for it.
    list: Option<List>,
    /// Under `--image`, another for the replays that need this machine's tools, and their variables.
    own_tools: Option<(List, Arc<Variables>)>,
    link: Link<'a>,

    /// The steps that have been sent, and not yet answered.
    trips: AHashMap<EdgeId, Trip>,
    /// Those of them that are queued, and those that are held, in order.
    queued: Vec<EdgeId>,
    held: Vec<EdgeId>,
    replays: Replays,
    /// Those whose replays have just ended.
    resumable: VecDeque<EdgeId>,
    /// When the last batch was added to the job. `None` while one is being uploaded.
    submitted: Option<Instant>,
    news: VecDeque<News>,

    /// How many steps have been handed back, or have ended here.
    local_count: u64,

    /// What earlier tries have taught.
    usual_memory_bytes: u64,
    needs_own_path: bool,
    /// For each file that compiles have missed, the first of them, until that has run here.
    scouts: AHashMap<String, Option<EdgeId>>,
    /// The outputs that a warning of a missing edge has named.
    warned_of: AHashSet<String>,
    searched: Searched,
    held_back: HeldBack,

    /// What the job's keeper is yet to report, and the build's outcome.
    unreported: Arc<Mutex<Vec<LocalStep>>>,
    verdict: watch::Sender<Option<Verdict>>,
    tasks: JoinSet<()>,
    /// The watch for a shortage in the latest job.
    shortage: JoinSet<()>,
    events: (UnboundedSender<Event>, UnboundedReceiver<Event>),
    /// Ends the batches that are under way.
    closing: CancellationToken,
}

impl<'a> Farm<'a> {
    /// Checks the options. It neither connects nor reads a source.
    pub fn new(
        options: &Options,
        (declared, kept): (Patterns, Patterns),
        project: &Project,
        connect: Connect<'a>,
    ) -> Result<Self> {
        let is_image_given = options.image.is_some();
        if let Some((here, there)) = &options.mapping
            && (paths::is_within(here, there) || paths::is_within(there, here))
            && here != there
        {
            return Err(Error::Refused(format!(
                "--map-path needs a path apart from {here}, such as /src"
            )));
        }
        let mut options = options.clone();
        options.mapping.take_if(|it| it.0 == it.1);
        let territory = Territory::new(is_image_given, image::homes(project), &options.dirs);
        Rules::new(&options, project, &territory).check_options(project)?;
        Ok(Self {
            build_folder: project.folder.clone(),
            uploads: Uploads::new(&options.uploads, kept, project)?.into(),
            territory,
            variables: Variables::new(&options.variables, is_image_given, &project.folder)?.into(),
            options,
            declared,
            scripts: AHashMap::new(),
            placed: AHashMap::new(),
            refused: AHashMap::new(),
            ccache: Ccache::default(),
            list: None,
            own_tools: None,
            link: Link::Closed(connect),
            trips: AHashMap::new(),
            queued: Vec::new(),
            held: Vec::new(),
            replays: Replays::default(),
            resumable: VecDeque::new(),
            submitted: Some(Instant::now()),
            news: VecDeque::new(),
            local_count: 0,
            usual_memory_bytes: memory::FIRST_BYTES,
            needs_own_path: false,
            scouts: AHashMap::new(),
            warned_of: AHashSet::new(),
            searched: Searched::default(),
            held_back: HeldBack::default(),
            unreported: Arc::default(),
            verdict: watch::Sender::new(None),
            tasks: JoinSet::new(),
            shortage: JoinSet::new(),
            events: unbounded_channel(),
            closing: CancellationToken::new(),
        })
    }

    /// Judges a step by its command. `is_named` says that `--remote` matches it.
    pub fn placement(&mut self, step: Step, is_named: bool) -> Placement {
        let command = Command::of(step, &self.build_folder);
        let is_given = self.territory.is_given;
        let compiles = command.has_compiler() || is_given && command.passes_compile_on();
        if !is_named && !compiles {
            return Placement::Here;
        }
        let obstacle = match command.native_flag() {
            Some(flag) => Some(format!("it uses {flag}")),
            None if step.edge.is_console() => Some("it needs the terminal".into()),
            None if is_named => self.lacks_variables(step, &command),
            None => self.obstacle(step, &command),
        };
        let line = &step.command.line;
        let cached = || (!is_given).then(|| self.ccache.objection(line, &self.build_folder))?;
        match obstacle.or_else(cached) {
            None => _ = self.placed.insert(step.id, command),
            // An object from this machine's compiler would pass for one from the image's ever after.
            Some(reason) if is_given && compiles => _ = self.refused.insert(step.id, reason),
            Some(reason) => return Placement::Kept(reason),
        }
        Placement::Anywhere
    }

    /// What keeps a named step here that may read any variable, since nothing could see it miss one.
    fn lacks_variables(&mut self, step: Step, command: &Command) -> Option<String> {
        let name =
            self.variables.lacked().next().filter(|_| !self.options.drops_variables)?.to_owned();
        let reads_none = command.is_plain() && self.variables.expanded_in(&command.line).is_none();
        if reads_none || self.declared.name(step) || self.obstacle(step, command).is_none() {
            return None;
        }
        self.held_back.by_variables.insert(step.id);
        Some(format!(
            "it may read a variable that is not sent, such as ${name}; `--drop-env` sends it all the same"
        ))
    }

    /// What keeps a step from being a [`Kind::Compile`].
    fn obstacle(&mut self, step: Step, command: &Command) -> Option<String> {
        if !command.is_compile() {
            return Some(
                "it does more than compile, link or archive; `--remote` sends it all the same"
                    .into(),
            );
        } else if let Some(name) = self.variables.expanded_in(&command.line) {
            return Some(format!("it uses ${name}"));
        }
        let exists =
            |path| std::fs::symlink_metadata(paths::join(&self.build_folder, path)).is_ok();
        if command.updates_archive() && !self.territory.is_given && step.outputs().any(exists) {
            return Some("it adds to an old archive".into());
        }
        let script = command.program_paths().into_iter().find(|it| self.is_script(it));
        script.map(|it| format!("{it} is a script; `--remote` sends it all the same"))
    }

    fn is_script(&mut self, program: &str) -> bool {
        if let Some(&is_script) = self.scripts.get(program) {
            return is_script;
        }
        let is_searched = !program.contains('/');
        if self.territory.is_given && (is_searched || self.territory.is_images(program)) {
            return false;
        }
        // A program that the build has yet to make is looked at again.
        let Some(is_script) = command::is_script(program) else { return false };
        self.scripts.insert(program.into(), is_script);
        is_script
    }

    /// Takes a step whose placement is [`Placement::Anywhere`], and returns at once. Steps that are
    /// sent close together become one batch.
    pub fn send(&mut self, project: &Project, ready: Ready) {
        let Ready { step, cost, cost_after, .. } = ready;
        if let Some(reason) = self.refused.remove(&step.id) {
            return self.discard(step.id, reason, Vec::new());
        } else if let Link::Down(reason) = &self.link {
            return self.hand_back(step.id, reason.clone());
        } else if self.replays.is_out(step.id) {
            // Another step has read its old output, and does not follow it.
            let answer =
                Answer::Discarded { reason: "it is being replayed".into(), messages: Vec::new() };
            return self.news.push_back(News::Answer(step.id, answer));
        }
        match self.new_trip(project, step, &ready.deps, false) {
            Ok(trip) => {
                let trip = Trip { cost, cost_after, ..trip };
                assert!(self.trips.insert(step.id, trip).is_none(), "a step is out only once");
                self.depart(project, step, &ready.deps);
            }
            Err(reason) => self.discard(step.id, reason, Vec::new()),
        }
    }

    /// Whether steps go to the farm even if that takes longer.
    fn sends_all(&self) -> bool {
        self.territory.is_given || self.options.strategy == Strategy::Remote
    }

    /// Also adds the step's files to the list.
    fn new_trip(
        &mut self,
        project: &Project,
        step: Step,
        deps: &[&str],
        is_replay: bool,
    ) -> Result<Trip, String> {
        let (command, kind) = self.add_to_list(project, step, deps, is_replay)?;
        // This spares most of the steps that would learn it from a try.
        self.needs_own_path |= self.trips.is_empty()
            && command
                .program_paths()
                .iter()
                .any(|it| !it.contains('/') && !variables::is_found_as_usual(it));
        Ok(Trip {
            phase: Phase::Queued,
            kind,
            is_replay,
            ended_here: None,
            has_own_tools: false,
            shared: self.shared(step, &command).filter(|_| kind == Kind::Compile),
            command,
            cost: Duration::ZERO,
            // Other steps wait for a replay.
            cost_after: REPLAY_URGENCY,
            memory: MemorySearch::new(self.usual_memory_bytes),
            began_ns: mirror::now_ns(),
            local_count: self.local_count,
            ran_for: None,
            failed_tries: 0,
            image_tries: 0,
            may_map: true,
            needs_times: false,
            reads_clock: false,
        })
    }

    fn shared(&mut self, step: Step, command: &Command) -> Option<Command> {
        let (top, _) = self.options.mapping.as_ref().filter(|it| it.1 == PLACEHOLDER)?;
        let list = self.list.as_mut()?;
        let has_copy = |place: &str| list.add_copy(top, place);
        let line = sharing::line(command, (top, &self.build_folder), has_copy)?;
        Some(Command::of_line(line, step, &self.build_folder))
    }

    fn add_to_list(
        &mut self,
        project: &Project,
        step: Step,
        deps: &[&str],
        is_replay: bool,
    ) -> Result<(Command, Kind), String> {
        let command = self.placed.remove(&step.id);
        let command = command.unwrap_or_else(|| Command::of(step, &self.build_folder));
        let kind =
            if self.obstacle(step, &command).is_none() { Kind::Compile } else { Kind::Named };
        let list = self.list.get_or_insert_with(|| {
            List::new(
                project,
                &self.options,
                &self.territory,
                &self.variables,
                self.uploads.clone(),
            )
        });
        match list.add_step(project, step, (&command, kind, is_replay), deps) {
            Ok(()) => Ok((command, kind)),
            Err(why) => Err(format!("it needs what stays on this machine: {why}")),
        }
    }

    /// Waits for news, for ever if no step is out. It is safe to cancel, and must be polled while
    /// steps are out. A farm that is down or stalls gives [`Answer::Unsent`].
    pub async fn next(&mut self, project: &Project) -> News {
        loop {
            self.attend_to_replays(project);
            if let Some(news) = self.news.pop_front() {
                return news;
            }
            if let Link::Closed(connect) = &mut self.link
                && (!self.queued.is_empty() || job::is_sought(&self.options.job))
            {
                if !self.territory.is_given
                    && let Some(folder) = image::captured_folder(project)
                {
                    self.fail(format!("{folder} is among this machine's tools, whose files are sent on demand; move the project, or use --image"));
                    continue;
                }
                match connect.await {
                    Ok(client) => self.open(client),
                    Err(reason) => self.fail(reason),
                }
                continue;
            }
            while self.tasks.try_join_next().transpose().expect("a batch does not panic").is_some()
            {
            }
            let (batch_time, hold_time) = (self.batch_time(), self.hold_time());
            tokio::select! {
                // What has ended comes first, since the steps that follow it may join the batch.
                biased;
                Some(event) = self.events.1.recv() => self.handle(project, event),
                () = sleep_until(batch_time.unwrap_or_else(Instant::now)), if batch_time.is_some() => {
                    self.start_batch(project);
                }
                () = sleep_until(hold_time.unwrap_or_else(Instant::now)), if hold_time.is_some() => {
                    self.release(None);
                }
            }
        }
    }

    /// When the queued steps are to go. One batch is uploaded at a time, since each builds on the last.
    fn batch_time(&self) -> Option<Instant> {
        let is_ready = matches!(self.link, Link::Open(_)) && !self.queued.is_empty();
        let are_others_out = self.trips.len() > self.queued.len() + self.held.len();
        let pause = if are_others_out { BATCH_PAUSE } else { Duration::ZERO };
        self.submitted.filter(|_| is_ready).map(|it| it + pause)
    }

    fn hold_time(&self) -> Option<Instant> {
        match self.trips.get(self.held.first()?)?.phase {
            Phase::Held { until, .. } => Some(until),
            _ => unreachable!("only held steps are in that list"),
        }
    }

    fn handle(&mut self, project: &Project, event: Event) {
        match event {
            Event::Sending { read_bytes } => self.news.push_back(News::Sending { read_bytes }),
            Event::Opened(session) => {
                self.news.push_back(News::Opened(session.job.id));
                self.watch_for_shortage(&session);
                self.link = Link::Open(session);
            }
            Event::Uploaded => self.submitted = Some(Instant::now()),
            Event::Lapsed if matches!(self.link, Link::Down(_)) => {}
            Event::Lapsed => self.link = Link::Opening,
            Event::Recorded(job) => self.news.push_back(News::Recorded(job)),
            Event::Stopped(outcome) => {
                self.link = Link::Down("the build's job has ended".into());
                self.news.push_back(News::Stopped(match outcome {
                    Outcome::Failed(_) => Error::Late,
                    _ => Error::Cluster(kiln_client::Error::Cancelled),
                }));
            }
            Event::Failed(reason) => self.fail(reason),
            Event::Short(shortage) => self.news.push_back(News::Short(shortage)),
            Event::Withdrawn(id) if self.trips.remove(&id).is_none() => {}
            Event::Withdrawn(id) => self.news.push_back(News::Answer(id, Answer::Withdrawn)),
            Event::Ended(id, outcome) => self.end_try(project, id, outcome),
        }
    }

    fn open(&mut self, client: Client) {
        let keeper = Keeper {
            title: job::title(&self.build_folder, &self.options.targets),
            options: self.options.job.clone(),
            due: self.options.due,
            image: self.options.image.clone(),
            unreported: self.unreported.clone(),
            verdict: self.verdict.subscribe(),
            events: self.events.0.clone(),
        };
        self.tasks.spawn(keeper.run(client));
        self.link = Link::Opening;
    }

    /// Under an image or a mapping, a step makes other bytes here than there.
    fn watch_for_shortage(&mut self, session: &Session) {
        let Options { strategy, image, mapping, .. } = &self.options;
        if *strategy == Strategy::Auto && image.is_none() && mapping.is_none() {
            let watch = shortage::watch(session.job.clone(), self.events.0.clone());
            self.shortage = JoinSet::from_iter([watch]);
        }
    }

    /// Asks for a compile back, whose command is `task`. It still gets one answer, which may be a result.
    pub fn withdraw(&mut self, project: &Project, id: EdgeId, task: TaskId) -> bool {
        // The farm would have to replay it.
        if self.replays.feeds_compiles(project, id) {
            return false;
        }
        let is_out = |it: &Trip| it.kind == Kind::Compile && matches!(it.phase, Phase::Sent);
        let (Link::Open(session), true) = (&self.link, self.trips.get(&id).is_some_and(is_out))
        else {
            return false;
        };
        let job = session.job.clone();
        tokio::spawn(async move { job.withdraw(task).await });
        true
    }

    /// Gives up on the farm, until the job's keeper says that it is back.
    fn fail(&mut self, reason: String) {
        if matches!(self.link, Link::Down(_)) {
            return;
        }
        let reason = format!("the cluster cannot be used: {reason}");
        self.news.push_back(News::Warning(reason.clone()));
        std::mem::take(&mut self.closing).cancel();
        self.submitted = Some(Instant::now());
        self.queued.clear();
        self.held.clear();
        self.resumable.clear();
        self.replays.abandon();
        self.trips.retain(|_, it| !it.is_replay);
        let mut out = Vec::from_iter(self.trips.keys().copied());
        out.sort_unstable();
        out.into_iter().for_each(|id| self.hand_back(id, reason.clone()));
        self.link = Link::Down(reason);
    }

    fn start_batch(&mut self, project: &Project) {
        // The steps of a batch have one root file system.
        let has_own_tools = self.trips[&self.queued[0]].has_own_tools;
        let is_alike = |it: &mut EdgeId| self.trips[it].has_own_tools == has_own_tools;
        let ids = Vec::from_iter(self.queued.extract_if(.., is_alike).take(MAX_COMMANDS));
        let (list, variables) = match (&mut self.list, &mut self.own_tools) {
            (_, Some((list, variables))) if has_own_tools => (list, &*variables),
            (list, _) => (list.as_mut().expect("steps are queued"), &self.variables),
        };
        let Link::Open(session) = &self.link else { unreachable!("a batch waits for the link") };
        list.absorb();
        let setting = Setting {
            build_folder: &self.build_folder,
            mirror: &list.mirror,
            variables,
            mapping: self.options.mapping.as_ref(),
            needs_own_path: self.needs_own_path,
            may_reuse: !self.options.never_reuses,
            declared: &self.declared,
        };
        let (mut plan, mut steps) = (Plan::default(), Vec::new());
        let mut resolver = Resolver::new(&self.build_folder);
        for id in ids {
            let trip = self.trips.get_mut(&id).expect("a queued step is out");
            let step = project.step(id).expect("only steps are sent");
            let (command, terms) = trip.order(step, &setting, &mut resolver);
            let cores = cores::for_step(project, step, &trip.command);
            trip.phase = Phase::Sent;
            plan.commands.push(kiln_driver::Command { cores, ..command });
            steps.push((id, Arc::new(terms)));
        }
        let view = Arc::new(View {
            mirror: list.mirror.clone(),
            territory: list.territory.clone(),
            variables: variables.clone(),
            round: Default::default(),
            searched: self.searched.clone(),
        });
        let batch = Batch { view, plan, steps };
        self.tasks.spawn(Session::clone(session).run(
            batch,
            self.events.0.clone(),
            self.closing.clone(),
        ));
        self.submitted = None;
    }

    fn trip(&mut self, id: EdgeId) -> &mut Trip {
        self.trips.get_mut(&id).expect("the step is out")
    }

    fn list_for(&mut self, has_own_tools: bool) -> &mut List {
        let own = self.own_tools.as_mut().filter(|_| has_own_tools).map(|it| &mut it.0);
        own.or(self.list.as_mut()).expect("a step has been sent")
    }

    /// See [`List::written`].
    fn written(&mut self, path: &str, from_farm: Option<(Stamp, Option<Object>)>) {
        for list in self.list.iter_mut().chain(self.own_tools.as_mut().map(|it| &mut it.0)) {
            list.written(path, from_farm.clone());
        }
    }

    fn queue(&mut self, id: EdgeId) {
        self.trip(id).phase = Phase::Queued;
        self.queued.push(id);
    }

    fn discard(&mut self, id: EdgeId, reason: String, messages: Vec<u8>) {
        if self.trips.get(&id).is_some_and(|it| it.is_replay) {
            return self.fail_replay(id, reason);
        }
        self.trips.remove(&id);
        self.local_count += 1;
        self.news.push_back(News::Answer(id, Answer::Discarded { reason, messages }));
    }

    fn hand_back(&mut self, id: EdgeId, reason: String) {
        self.trips.remove(&id);
        self.local_count += 1;
        self.news.push_back(News::Answer(id, Answer::Unsent(reason)));
    }

    /// Has the job show a step that has just ended here, with the reason why it failed.
    pub fn report(&mut self, step: Step, duration: Duration, error: Option<&str>) {
        let (name, error) = (trip::task_name(step.name), error.map(String::from));
        let ended = std::time::Instant::now();
        self.unreported.lock().push(LocalStep { name, duration, ended, error });
    }

    /// Renames a step's outputs, depfile and side files into place. The caller then goes on as after
    /// a step that ran here. After an error, which is a reason as for `Discarded`, it is to run here.
    pub fn install(&mut self, accepted: &mut Accepted) -> Result<(), String> {
        if let Some(file) = accepted.download.files.iter().find(|it| it.is_overtaken()) {
            return Err(format!("{} was written here meanwhile", file.place));
        }
        for file in accepted.download.files.drain(..) {
            let place = file.place.clone();
            let stored = file.install().map_err(|error| format!("{place}: {error}"))?;
            self.written(&place, stored);
        }
        Ok(())
    }

    /// Notes that a step of any kind has succeeded here, and what its depfile named.
    pub fn ran_here(&mut self, step: Step, deps: &[&str]) {
        self.local_count += 1;
        step.outputs().for_each(|it| self.written(it, None));
        // A list that is made later reads all this from the disk.
        let Some(list) = &mut self.list else { return };
        list.ran_here(step, deps);
        self.held_back.ran_here(step, deps);
        self.replays.forget(step.id);
        if self.scouts.values().any(|it| *it == Some(step.id)) {
            list.learn(deps);
            self.release(Some(step.id));
        }
    }

    /// Notes that a step has failed here.
    pub fn failed_here(&mut self, step: Step) {
        self.replays.forget(step.id);
        self.release(Some(step.id));
    }

    /// Gives the job the build's outcome, which cancels the steps that are still out. Call it however the
    /// build ends. It returns the news that a user should still hear.
    pub async fn close(mut self, project: &Project, verdict: Verdict) -> Vec<News> {
        let unread = self.list.as_mut().and_then(|it| it.privacy.rules.error.take());
        let unread =
            unread.map(|it| News::Warning(format!("{it}; nothing in its folder was sent")));
        let advice = [self.advice_on_variables(project), self.advice_on_files(project)];
        let advice = advice.into_iter().flatten().map(News::Advice);
        self.closing.cancel();
        self.queued.clear();
        self.held.clear();
        self.trips.clear();
        self.resumable.clear();
        self.replays.abandon();
        let is_sought = job::is_sought(&self.options.job);
        let mut news = Vec::new();
        while is_sought && matches!(self.link, Link::Closed(_) | Link::Opening) {
            news.push(self.next(project).await);
        }
        let is_hurried = matches!(verdict, Verdict::Cancelled | Verdict::Late);
        self.verdict.send_replace(Some(verdict));
        self.own_tools
            .take()
            .map(|it| it.0)
            .into_iter()
            .chain(self.list.take())
            .for_each(List::remember);
        // Whoever runs the build sees to an outcome that has not been delivered by then.
        let patience = match self.link {
            _ if is_sought && !is_hurried => Duration::MAX,
            Link::Down(_) => CLOSING_TIME / 10,
            _ if is_sought => Duration::MAX,
            _ => CLOSING_TIME,
        };
        _ = timeout(patience, async { while self.tasks.join_next().await.is_some() {} }).await;
        while let Ok(event) = self.events.1.try_recv() {
            self.handle(project, event);
        }
        news.extend(self.news);
        news.retain(|it| {
            matches!(it, News::Opened(_) | News::Recorded(_))
                || is_sought && matches!(it, News::Warning(_))
        });
        news.extend(unread.into_iter().chain(advice));
        news
    }

    /// The absolute paths of the user's files that would be sent for these steps, in order. It does not connect.
    pub fn would_send(&mut self, project: &Project, steps: &[Ready]) -> Vec<String> {
        let mut makers = Vec::new();
        for Ready { step, deps, .. } in steps {
            if self.add_to_list(project, *step, deps, false).is_ok() {
                self.list.iter_mut().for_each(|it| it.is_forecast = true);
                makers.extend(self.makers_of_inputs(project, *step, deps));
            }
        }
        self.list_replays(project, makers);
        let mut places = Vec::new();
        if let Some(list) = &self.list {
            list.mirror.walk(|place, node| {
                let is_own = !matches!(node, Node::Folder(_) | Node::Text(_) | Node::Blank { .. })
                    && !self.territory.is_images(place);
                places.extend(is_own.then(|| place.to_owned()));
            });
        }
        places
    }
}
