//! The life of a build's job: it is opened, kept alive and followed, and given the build's outcome.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use kiln_client::Client;
use kiln_driver::{Job, LEASE, LocalStep, Verdict};
use kiln_types::{FailureKind, JobOptions, NATIVE_LABEL, Outcome};
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc::UnboundedSender, watch},
    time::{sleep, timeout},
};

use super::{
    image,
    session::{Event, Session},
};

/// A farm that takes longer to say how it is would not speed a build up.
const FIRST_ANSWER: Duration = Duration::from_secs(4);
/// A leader answers every two seconds, and another takes its place within three.
const MAX_SILENCE: Duration = Duration::from_secs(8);
/// How soon the job shows a step that has ended here.
const REPORT_PERIOD: Duration = Duration::from_secs(1);
/// While nothing ends on the farm, this is how often the build asks whether any node could still run it.
const CHECK_PERIOD: Duration = Duration::from_secs(3);
/// A job's label has room for this much of the build folder's path, and of the whole title.
const FOLDER_CHARS: usize = 44;
const TITLE_CHARS: usize = 68;
const NOT_NATIVE: &str = "no node of the cluster that is up runs native programs; \
    `kiln cluster up --native` starts one that does";

/// What the build shares with the task that keeps its job.
#[derive(Clone)]
pub struct Keeper {
    pub title: String,
    pub options: JobOptions,
    pub due: Option<Instant>,
    /// What `--image` names.
    pub image: Option<String>,
    /// The steps that have ended here, and that the job does not show yet.
    pub unreported: Arc<Mutex<Vec<LocalStep>>>,
    /// The build's outcome, once it has one.
    pub verdict: watch::Receiver<Option<Verdict>>,
    pub events: UnboundedSender<Event>,
}

/// What came of giving a job the build's outcome.
#[derive(PartialEq, Eq)]
enum Closing {
    /// Nothing more can be done now.
    Over,
    /// The job's lease had ended first.
    Lapsed,
}

impl Keeper {
    /// Keeps a job until the build has ended. It sends [`Event::Opened`] whenever the farm can be used,
    /// and [`Event::Failed`] whenever it cannot.
    pub async fn run(self, client: Client) {
        loop {
            let session = match self.open(&client).await {
                Ok(Some(session)) => session,
                Ok(None) => return,
                Err(reason) => {
                    self.send(Event::Failed(reason));
                    if is_sought(&self.options) {
                        self.record_afresh(&client).await;
                    }
                    return;
                }
            };
            let job = &session.job;
            self.send(Event::Opened(session.clone().into()));
            let outcome = tokio::select! {
                outcome = self.follow(&session) => outcome,
                never = self.report(job) => never,
                verdict = self.verdict() => {
                    if self.close(&client, job, verdict).await == Closing::Lapsed {
                        self.record_afresh(&client).await;
                    }
                    return;
                }
            };
            match outcome {
                // This process was suspended, or cut off, for longer than the lease.
                Outcome::Failed(it) if it.kind == FailureKind::TimeLimit => {
                    self.send(Event::Lapsed)
                }
                Outcome::Failed(it) if it.kind != FailureKind::Deadline => {
                    return self.send(Event::Failed(it.message.clone()));
                }
                outcome => return self.send(Event::Stopped(outcome)),
            }
        }
    }

    /// Returns `None` if the build ends first, and nobody will look for its job.
    async fn open(&self, client: &Client) -> Result<Option<Session>, String> {
        let progress = |read_bytes| self.send(Event::Sending { read_bytes });
        let prepare = async {
            let checked = timeout(self.patience(FIRST_ANSWER), check_nodes(client)).await;
            checked.unwrap_or(Err("the cluster does not answer".into()))?;
            image::store(client, self.image.as_deref(), progress).await
        };
        let image = tokio::select! {
            prepared = prepare => prepared?,
            _ = self.verdict(), if !is_sought(&self.options) => return Ok(None),
        };
        // This is not cancelled, or a job could be left that nobody knows of.
        let job = self.open_job(client).await;
        Ok(Some(Session::new(client.clone(), job.map_err(|it| it.to_string())?, image)))
    }

    async fn open_job(&self, client: &Client) -> Result<Job, kiln_client::Error> {
        let mut options = self.options.clone();
        options.deadline = self.due.map(|it| it.saturating_duration_since(Instant::now()));
        Job::open(client, &self.title, options).await
    }

    /// Waits for the build to end, and makes a job that only says how. That needs no node to run anything.
    async fn record_afresh(&self, client: &Client) {
        let verdict = self.verdict().await;
        if let Ok(job) = self.open_job(client).await {
            self.close(client, &job, verdict).await;
        }
    }

    async fn follow(&self, session: &Session) -> Outcome {
        loop {
            let reason = tokio::select! {
                followed = session.job.follow(self.patience(MAX_SILENCE)) => match followed {
                    Ok(outcome) => return outcome,
                    Err(error) => error.to_string(),
                },
                reason = until_no_node_is_left(session) => reason,
            };
            self.send(Event::Failed(reason));
            loop {
                sleep(CHECK_PERIOD).await;
                if let Ok(Ok(())) = timeout(FIRST_ANSWER, check_nodes(&session.client)).await {
                    break self.send(Event::Opened(session.clone().into()));
                }
            }
        }
    }

    /// Under `--image`, to give up fails the build, so only the client's own patience counts.
    fn patience(&self, usual: Duration) -> Duration {
        if self.image.is_some() { Duration::MAX } else { usual }
    }

    /// Errors are left for [`Self::follow`] to meet.
    async fn report(&self, job: &Job) -> Outcome {
        let mut renewed = Instant::now();
        loop {
            sleep(REPORT_PERIOD).await;
            let steps = std::mem::take(&mut *self.unreported.lock());
            if !steps.is_empty() || renewed.elapsed() > LEASE / 4 {
                renewed = Instant::now();
                _ = job.report(steps, None).await;
            }
        }
    }

    async fn close(&self, client: &Client, job: &Job, verdict: Verdict) -> Closing {
        let steps = std::mem::take(&mut *self.unreported.lock());
        // A join waits for the job's results to be recorded, so that the next build finds them.
        let has_succeeded = matches!(verdict, Verdict::Succeeded);
        let ended = tokio::try_join!(job.report(steps, Some(verdict)), client.join(job.id.root()));
        match ended.map(|((), joined)| joined.outcome) {
            Ok(Outcome::Failed(it)) if it.kind == FailureKind::TimeLimit => return Closing::Lapsed,
            Ok(outcome) if matches!(outcome, Outcome::Succeeded(_)) == has_succeeded => {
                self.send(Event::Recorded(job.id))
            }
            Ok(_) | Err(_) => {}
        }
        Closing::Over
    }

    async fn verdict(&self) -> Verdict {
        let mut verdict = self.verdict.clone();
        let given = verdict.wait_for(Option::is_some).await;
        given.ok().and_then(|it| it.clone()).unwrap_or(Verdict::Cancelled)
    }

    fn send(&self, event: Event) {
        _ = self.events.send(event);
    }
}

/// Whether somebody will look for the job, so that there must be one even if no step is sent.
pub fn is_sought(options: &JobOptions) -> bool {
    options.name.is_some() || !options.tags.is_empty() || options.is_public
}

/// What a build's job is called in `kiln jobs`: the end of the build folder's path, and the targets.
pub fn title(folder: &str, targets: &[String]) -> String {
    let skipped = folder.chars().count().saturating_sub(FOLDER_CHARS);
    let cut = (skipped > 0).then_some('…');
    let targets = targets.iter().flat_map(|it| " ".chars().chain(it.chars()));
    cut.into_iter().chain(folder.chars().skip(skipped)).chain(targets).take(TITLE_CHARS).collect()
}

/// Tasks would wait for ever for their nodes to come back.
async fn until_no_node_is_left(Session { client, job, .. }: &Session) -> String {
    let (mut has_failed, mut end_count) = (false, job.end_count());
    loop {
        sleep(CHECK_PERIOD).await;
        let is_stuck = std::mem::replace(&mut end_count, job.end_count()) == end_count;
        let checked =
            if is_stuck && job.has_batches() { check_nodes(client).await } else { Ok(()) };
        // A node that restarts is back by the next look.
        match checked {
            Err(reason) if has_failed => return reason,
            checked => has_failed = checked.is_err(),
        }
    }
}

/// Checks that some node runs native programs, or that a pool could start one.
async fn check_nodes(client: &Client) -> Result<(), String> {
    let status = client.status().await.map_err(|it| it.to_string())?;
    let nodes = status.nodes.iter().filter(|it| it.is_in_service()).map(|it| &it.labels);
    let mut labels = nodes.chain(status.pools.iter().map(|it| &it.labels));
    labels.any(|it| it.contains(NATIVE_LABEL)).then_some(()).ok_or(NOT_NATIVE.into())
}
