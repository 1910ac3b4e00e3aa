//! The work that goes on beside the build's loop: taking a batch of steps through upload, run,
//! check and download. Whatever goes wrong, each step of a batch gets one [`Outcome`].

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use kiln_client::Client;
use kiln_driver::{Ending, Inputs, Job, Output, Plan};
use kiln_ninja::EdgeId;
use kiln_types::{FailureKind, Object, TaskId};
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc::UnboundedSender},
    task::spawn_blocking,
};
use tokio_util::sync::CancellationToken;

use super::{
    accept::{Difference, Objection, Terms, View},
    command::Kind,
    outputs::{self, Effects, MAX_FILES, Staged},
    overtaken::{Clash, clashes},
    replay::{self, Proof},
    shortage::Shortage,
};

const RESULTS_AT_ONCE: usize = 256;
/// A batch is recalled once this many of its steps, and most of those that have ended, have lacked a tool.
const RECALL_AFTER: usize = 4;
const MAX_RECALLS: usize = 4;

/// What the background tells the build's loop.
pub enum Event {
    Sending {
        read_bytes: u64,
    },
    /// The farm is ready for batches.
    Opened(Box<Session>),
    /// A batch has been uploaded, and is in the job.
    Uploaded,
    /// The job has ended for want of a report, and another is being opened.
    Lapsed,
    /// This job has been given the build's outcome.
    Recorded(kiln_types::JobId),
    /// The job was cancelled or has passed its deadline, and has this outcome.
    Stopped(kiln_types::Outcome),
    /// The farm can no longer be used, for this reason.
    Failed(String),
    Short(Shortage),
    Ended(EdgeId, Outcome),
    /// The step's try was cancelled, so that it can run here.
    Withdrawn(EdgeId),
}

/// How one try of a step ended.
pub enum Outcome {
    Accepted(Download),
    Rejected {
        objection: Objection,
        messages: Vec<u8>,
        /// How long it ran, unless this is an earlier result.
        duration: Option<Duration>,
        clashes: Vec<Clash>,
    },
    /// It was a replay, which made the same bytes as these files have. If that is not all of its files, the
    /// reason comes with what the replay saw otherwise than it is here.
    Replayed(Vec<Proof>, Option<(String, Vec<Difference>)>),
    OutOfMemory,
    /// No node has the memory that it asked for.
    Refused,
    /// Its job ended, or its batch was recalled.
    Dropped,
}

impl Outcome {
    fn lost(reason: impl ToString) -> Self {
        Self::Rejected {
            objection: Objection::Final(reason.to_string()),
            messages: Vec::new(),
            duration: None,
            clashes: Vec::new(),
        }
    }
}

/// A result that has passed the rule.
pub struct Download {
    pub files: Vec<Staged>,
    pub messages: Vec<u8>,
    /// The files of the project that the step read.
    pub read: Vec<String>,
    /// How long it ran, unless this is an earlier result.
    pub duration: Option<Duration>,
    /// Its share of the files that may be open.
    pub _room: OwnedSemaphorePermit,
}

/// A farm that has the build's job and its image.
#[derive(Clone)]
pub struct Session {
    pub client: Client,
    /// What `--image` names.
    image: Option<Object>,
    pub job: Arc<Job>,
    results: Arc<Semaphore>,
    open_files: Arc<Semaphore>,
    recalls_left: Arc<Semaphore>,
}

/// Steps that are sent together.
pub struct Batch {
    pub view: Arc<View>,
    pub plan: Plan,
    /// One for each command of the plan.
    pub steps: Vec<(EdgeId, Arc<Terms>)>,
}

/// Notices a batch that was sent without a file which all of its steps need. Each of thousands would
/// otherwise run to its end, only to go again.
struct Tally {
    parts: Vec<TaskId>,
    lacking_count: usize,
    other_count: usize,
    is_recalled: bool,
}

impl Tally {
    fn new(parts: Vec<TaskId>) -> Self {
        Self { parts, lacking_count: 0, other_count: 0, is_recalled: false }
    }

    /// Returns the batch's tasks, if they are now to be cancelled.
    fn count(
        &mut self,
        outcome: &Outcome,
        view: &View,
        recalls_left: &Semaphore,
    ) -> Option<Vec<TaskId>> {
        match outcome {
            Outcome::Rejected { objection: Objection::Differs(all), .. }
                if all.iter().any(|it| view.territory.is_images(&it.place)) =>
            {
                self.lacking_count += 1
            }
            _ => self.other_count += 1,
        }
        let is_due = self.lacking_count >= RECALL_AFTER.max(self.other_count) && !self.is_recalled;
        is_due.then(|| recalls_left.try_acquire().ok())??.forget();
        self.is_recalled = true;
        Some(self.parts.clone())
    }
}

impl Session {
    pub fn new(client: Client, job: Job, image: Option<Object>) -> Self {
        let [results, open_files, recalls_left] =
            [RESULTS_AT_ONCE, 2 * MAX_FILES, MAX_RECALLS].map(Semaphore::new).map(Arc::new);
        Self { client, image, job: job.into(), results, open_files, recalls_left }
    }

    /// Runs a batch until its steps have ended, or `closing` says that nobody waits for them.
    pub async fn run(
        self,
        batch: Batch,
        events: UnboundedSender<Event>,
        closing: CancellationToken,
    ) {
        let Batch { view, plan, steps } = batch;
        let mut steps = Vec::from_iter(steps.into_iter().map(Some));
        let run = async {
            let started = self.start(&view, &plan).await?;
            _ = events.send(Event::Uploaded);
            let names = plan.commands.into_iter().map(|it| it.name).collect();
            let tally = Arc::new(Mutex::new(Tally::new(started.ids.clone())));
            let follow = started.follow(names, |index, ending| {
                let (id, terms) = steps[index].take().expect("each command ends once");
                let (this, view, events) = (self.clone(), view.clone(), events.clone());
                let tally = tally.clone();
                let tell = async move {
                    let outcome = match ending {
                        Ending::Withdrawn => return drop(events.send(Event::Withdrawn(id))),
                        Ending::Cancelled if tally.lock().is_recalled => Outcome::Dropped,
                        ending => this.outcome(view.clone(), terms, ending).await,
                    };
                    let recalled = tally.lock().count(&outcome, &view, &this.recalls_left);
                    _ = events.send(Event::Ended(id, outcome));
                    join_all(recalled.into_iter().flatten().map(|it| this.client.cancel(it))).await;
                };
                tokio::spawn(closing.clone().run_until_cancelled_owned(tell));
            });
            follow.await.map_err(|it| it.to_string())
        };
        if let Some(Err(reason)) = closing.run_until_cancelled(run).await {
            _ = events.send(Event::Failed(reason));
        }
    }

    async fn start(&self, view: &View, plan: &Plan) -> Result<kiln_driver::Batch, String> {
        let tables = async {
            match plan.commands.iter().any(|it| it.sees_modes) {
                true => view.mirror.store_tables(&self.client).await.map(Some),
                false => Ok(None),
            }
        };
        let root = view.mirror.store(
            &self.client,
            self.image.as_ref().filter(|_| view.territory.is_given),
            &view.territory,
        );
        let stored = tokio::try_join!(root, tables, kiln_driver::store_plan(&self.client, plan));
        let (root, tables, plan) = stored.map_err(|error| format!("the upload failed: {error}"))?;
        self.job.start(plan, Inputs { root, tables }).await.map_err(|it| it.to_string())
    }

    async fn outcome(&self, view: Arc<View>, terms: Arc<Terms>, ending: Ending) -> Outcome {
        match ending {
            Ending::Exited { output, duration } => {
                self.check(view, terms, &output, duration).await.unwrap_or_else(Outcome::lost)
            }
            Ending::Failed(failure) if failure.kind == FailureKind::MemoryLimit => {
                Outcome::OutOfMemory
            }
            Ending::Failed(failure) => Outcome::lost(kiln_command::without_quote(failure).message),
            Ending::Refused => Outcome::Refused,
            Ending::JobEnded | Ending::Withdrawn => Outcome::Dropped,
            Ending::Cancelled => Outcome::lost("it was cancelled on the cluster"),
        }
    }

    async fn check(
        &self,
        view: Arc<View>,
        terms: Arc<Terms>,
        output: &Output,
        duration: Option<Duration>,
    ) -> Result<Outcome, String> {
        if let Some(ended) = &terms.ended_here {
            ended.cancelled().await;
        }
        let _turn = self.results.acquire().await;
        let effects = Effects::fetch(&self.client, output, &terms).await;
        let effects = effects.map_err(|error| format!("its result could not be read: {error}"))?;
        let mut replayed = None;
        if terms.is_replay {
            let (proofs, differing) = replay::compare(&self.client, &terms, &effects).await;
            let reason = match differing {
                _ if effects.code != 0 => format!("it exited with {} there", effects.code),
                Some(place) => format!("{place} came out otherwise there"),
                None => return Ok(Outcome::Replayed(proofs, None)),
            };
            if terms.kind == Kind::Named {
                let differences = spawn_blocking(move || view.differences(&terms, &effects)).await;
                return Ok(Outcome::Replayed(
                    proofs,
                    Some((reason, differences.map_err(|it| it.to_string())?)),
                ));
            }
            replayed = Some(Outcome::Replayed(proofs, Some((reason, Vec::new()))));
        }
        let judging = terms.clone();
        let judge = move || {
            let round = view.round(&judging)?;
            let verdict = view.judge(&judging, &effects, &round);
            let verdict = verdict.map_err(|it| (it, clashes(&judging, &effects, &view.mirror)));
            Ok::<_, String>((round.began, verdict, effects))
        };
        let (judged, verdict, effects) =
            spawn_blocking(judge).await.map_err(|it| it.to_string())??;
        let read = match verdict {
            Ok(read) => read,
            Err((objection, clashes)) => {
                let messages = if effects.code == 0 { Vec::new() } else { effects.messages };
                return Ok(Outcome::Rejected { objection, messages, duration, clashes });
            }
        };
        // Without a depfile, the header here may be up to date and yet be made from older files.
        let is_adopted = terms.depfile.is_some() && replay::is_adopted(&terms.outputs[0]);
        if let Some(outcome) = replayed.filter(|_| !is_adopted) {
            return Ok(outcome);
        }
        let room = self.open_files.clone().acquire_many_owned(effects.changes.len() as u32).await;
        let _room = room.expect("the semaphore is never closed");
        let files = outputs::download(&self.client, &terms, &effects, judged).await?;
        Ok(Outcome::Accepted(Download { files, messages: effects.messages, read, duration, _room }))
    }
}
