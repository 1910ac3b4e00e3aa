//! The work that goes on beside the build's loop: reaching the farm, and taking a batch of steps through
//! upload, job, check and download. Whatever goes wrong, each step of a batch gets one [`Outcome`].

use std::{sync::Arc, time::Duration};

use kiln_client::{Blob, Client};
use kiln_driver::{Ending, Inputs, Output, Plan};
use kiln_ninja::EdgeId;
use kiln_types::{FailureKind, JobId, NATIVE_LABEL};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc::UnboundedSender},
    task::spawn_blocking,
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use super::{
    accept::{Objection, Terms, View},
    image::Image,
    outputs::{self, Effects, MAX_FILES, Staged},
    overtaken::{Clash, clashes},
    paths,
};

/// A farm that takes longer to say how it is would not speed a build up.
const FIRST_ANSWER: Duration = Duration::from_secs(4);
/// How often a job that is under way asks whether any node could still run it.
const CHECK_PERIOD: Duration = Duration::from_secs(15);
const RESULTS_AT_ONCE: usize = 64;
const NOT_NATIVE: &str = "no node of the cluster that is up runs native programs; \
    `kiln cluster up --native` starts one that does";

/// What the background tells the build's loop.
pub enum Event {
    Sending {
        read_bytes: u64,
    },
    /// The farm is ready for batches, or cannot be used for this reason.
    Opened(Result<Box<Session>, String>),
    /// A batch has been uploaded, and has become this job.
    Submitted(JobId),
    /// The farm can no longer be used, for this reason.
    Failed(String),
    Ended(EdgeId, Outcome),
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
    OutOfMemory,
    /// No node has the memory that it asked for.
    Refused,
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

/// A farm that has answered, and has the image.
#[derive(Clone)]
pub struct Session {
    pub client: Client,
    pub image: Image,
    module: Blob,
    results: Arc<Semaphore>,
    open_files: Arc<Semaphore>,
}

/// Steps that become one job.
pub struct Batch {
    /// What people are shown for the job.
    pub name: String,
    pub view: Arc<View>,
    pub plan: Plan,
    /// One for each command of the plan.
    pub steps: Vec<(EdgeId, Arc<Terms>)>,
}

impl Session {
    /// `image` and `may_recall` are as for [`Image::store`].
    pub async fn open(
        client: Client,
        image: Option<String>,
        may_recall: bool,
        events: &UnboundedSender<Event>,
    ) -> Result<Self, String> {
        // A capture takes minutes, and the job would be refused only then.
        // Under `--image`, to give up fails the build, so only the client's own patience counts.
        let patience = if image.is_some() { Duration::MAX } else { FIRST_ANSWER };
        let checked = timeout(patience, check_nodes(&client)).await;
        checked.unwrap_or(Err("the cluster does not answer".into()))?;
        let progress = |read_bytes| _ = events.send(Event::Sending { read_bytes });
        let module =
            async { kiln_driver::store_module(&client).await.map_err(|it| it.to_string()) };
        let (image, module) = tokio::try_join!(
            Image::store(&client, image.as_deref(), may_recall, progress),
            module
        )?;
        let [results, open_files] =
            [RESULTS_AT_ONCE, 2 * MAX_FILES].map(Semaphore::new).map(Arc::new);
        Ok(Self { client, image, module, results, open_files })
    }

    /// Runs a batch until its job has ended, or `closing` says that the build has.
    pub async fn run(
        self,
        batch: Batch,
        events: UnboundedSender<Event>,
        closing: CancellationToken,
    ) {
        let Batch { name, view, plan, steps } = batch;
        let mut steps = Vec::from_iter(steps.into_iter().map(Some));
        let run = async {
            let Some(request) = closing.run_until_cancelled(self.upload(name, &view, &plan)).await
            else {
                return Ok(());
            };
            // This is not cancelled, or a job could be left that nobody knows of.
            let job = self.client.submit(&request?).await.map_err(|it| it.to_string())?;
            _ = events.send(Event::Submitted(job));
            let names = plan.commands.into_iter().map(|it| it.name).collect();
            let follow = kiln_driver::follow(&self.client, job, names, |index, ending| {
                let (id, terms) = steps[index].take().expect("each command ends once");
                let (outcome, events) =
                    (self.clone().outcome(view.clone(), terms, ending), events.clone());
                let tell = async move { _ = events.send(Event::Ended(id, outcome.await)) };
                tokio::spawn(closing.clone().run_until_cancelled_owned(tell));
            });
            let followed = tokio::select! {
                followed = follow => followed.map_err(|it| it.to_string()),
                reason = self.until_no_node_is_left() => Err(reason),
                () = closing.cancelled() => Ok(()),
            };
            if let Err(reason) = &followed {
                _ = events.send(Event::Failed(reason.clone()));
            }
            // A job whose steps have all ended is about to succeed.
            match steps.iter().any(Option::is_some) {
                true => _ = self.client.cancel(job.root()).await,
                false => _ = self.client.join(job.root()).await,
            }
            Ok(())
        };
        if let Err(reason) = run.await {
            _ = events.send(Event::Failed(reason));
        }
    }

    async fn upload(
        &self,
        name: String,
        view: &View,
        plan: &Plan,
    ) -> Result<kiln_client::JobRequest, String> {
        let tables = async {
            match plan.commands.iter().any(|it| it.sees_modes) {
                true => view.mirror.store_tables(&self.client).await.map(Some),
                false => Ok(None),
            }
        };
        let root = view.mirror.store(&self.client, &view.image.tree);
        let stored = tokio::try_join!(root, tables, kiln_driver::store_plan(&self.client, plan));
        let request = stored.and_then(|(root, tables, plan)| {
            kiln_driver::request(&self.module, plan, name, Inputs { root, tables })
        });
        request.map_err(|error| format!("the upload failed: {error}"))
    }

    /// A job would wait for ever for its nodes to come back.
    async fn until_no_node_is_left(&self) -> String {
        let mut has_failed = false;
        loop {
            sleep(CHECK_PERIOD).await;
            // A node that restarts is back by the next look.
            match check_nodes(&self.client).await {
                Err(reason) if has_failed => return reason,
                checked => has_failed = checked.is_err(),
            }
        }
    }

    async fn outcome(self, view: Arc<View>, terms: Arc<Terms>, ending: Ending) -> Outcome {
        match ending {
            Ending::Exited { output, duration } => {
                self.check(view, terms, &output, duration).await.unwrap_or_else(Outcome::lost)
            }
            Ending::Failed(failure) if failure.kind == FailureKind::MemoryLimit => {
                Outcome::OutOfMemory
            }
            Ending::Failed(failure) => Outcome::lost(kiln_command::without_quote(failure).message),
            Ending::Refused => Outcome::Refused,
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
        let _turn = self.results.acquire().await;
        let effects = Effects::fetch(&self.client, output, &terms).await;
        let effects = effects.map_err(|error| format!("its result could not be read: {error}"))?;
        let judging = terms.clone();
        let judge = move || {
            let folder = paths::parent(&judging.outputs[0]);
            let now = outputs::time_in(folder).map_err(|error| format!("{folder}: {error}"));
            let verdict = view.judge(&judging, &effects);
            (now, verdict.map_err(|it| (it, clashes(&judging, &effects, &view.mirror))), effects)
        };
        let (judged, verdict, effects) =
            spawn_blocking(judge).await.map_err(|it| it.to_string())?;
        let read = match verdict {
            Ok(read) => read,
            Err((objection, clashes)) => {
                let messages = if effects.code == 0 { Vec::new() } else { effects.messages };
                return Ok(Outcome::Rejected { objection, messages, duration, clashes });
            }
        };
        let room = self.open_files.clone().acquire_many_owned(effects.changes.len() as u32).await;
        let _room = room.expect("the semaphore is never closed");
        let files = outputs::download(&self.client, &terms, &effects, judged?).await?;
        Ok(Outcome::Accepted(Download { files, messages: effects.messages, read, duration, _room }))
    }
}

/// Checks that some node runs native programs, or that a pool could start one.
async fn check_nodes(client: &Client) -> Result<(), String> {
    let status = client.status().await.map_err(|it| it.to_string())?;
    let nodes = status.nodes.iter().filter(|it| it.is_in_service()).map(|it| &it.labels);
    let mut labels = nodes.chain(status.pools.iter().map(|it| &it.labels));
    labels.any(|it| it.contains(NATIVE_LABEL)).then_some(()).ok_or(NOT_NATIVE.into())
}
