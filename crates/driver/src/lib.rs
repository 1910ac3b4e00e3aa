//! Runs a [`Plan`] as one job, whose root is the task in `guest/`, and follows it as its steps end.

mod watcher;

use std::time::Duration;

use kiln_client::{Client, Error, JobRequest, Tree};
use kiln_steps::{News, Plan};
use kiln_types::{JobId, Object};
use tokio::{sync::mpsc, task::JoinHandle};

const GUEST: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/driver.wasm"));

/// The guest's limit on memory is this, and more for each step and each byte of the plan. A limit
/// reserves nothing, but rules out the nodes that have less.
const BASE_MEMORY_BYTES: u64 = 1 << 30;
const STEP_MEMORY_BYTES: u64 = 32 << 10;
const MAX_MEMORY_BYTES: u64 = 4 << 30;

/// The trees that a plan's steps are shown.
pub struct Inputs {
    /// Their root file system.
    pub image: Object,
    /// Each with the absolute path at which they see it.
    pub folders: Vec<(String, Object)>,
    /// A table of times for those, if a step is to see real ones.
    pub times: Option<Object>,
}

/// Stores `plan`, and returns the job that runs it. People are shown `name` for it.
pub async fn request(
    client: &Client,
    plan: &Plan,
    name: String,
    Inputs { image, folders, times }: Inputs,
) -> Result<JobRequest, Error> {
    let encoded = postcard::to_stdvec(plan).expect("plain data always encodes");
    let memory_bytes =
        BASE_MEMORY_BYTES + STEP_MEMORY_BYTES * plan.steps.len() as u64 + 2 * encoded.len() as u64;
    let (guest, plan) = tokio::try_join!(client.put_bytes(GUEST), client.put_bytes(encoded))?;
    let folders = folders.into_iter().map(|(path, tree)| Ok((path, Tree::try_from(tree)?)));
    let folders = folders.collect::<Result<Vec<_>, Error>>()?;
    let names = [(plan.handle(), name)].into();
    let args = (plan, Tree::try_from(image)?, folders, times.map(Tree::try_from).transpose()?);
    let mut request = JobRequest { names, ..JobRequest::new(guest.handle(), "build", &args)? };
    request.overrides.memory_bytes = Some(memory_bytes.min(MAX_MEMORY_BYTES));
    Ok(request)
}

/// A step that has ended.
#[derive(Clone, Debug)]
pub struct Finished {
    /// Its index in the plan.
    pub step: u32,
    /// What has become of it.
    pub news: News,
    /// What its command did, or why that has no exit code.
    pub outcome: Result<Output, String>,
    /// Whether that is an earlier result.
    pub reused: bool,
    /// How long it ran.
    pub duration: Duration,
    /// The memory that a later plan should give it, if it needed more than the usual.
    pub memory_bytes: Option<u64>,
    /// The steps that it was found to depend on, besides those in the plan.
    pub also_after: Vec<u32>,
}

/// A native command's result, as the SDK's `Details` describes it.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the SDK documents them")]
pub struct Output {
    pub code: i32,
    pub stdout: Object,
    pub stderr: Object,
    pub files: Object,
    pub removed: Option<Object>,
    pub observed: Option<Object>,
    /// This and the rest are as `CommandResult` in `command/result.rs` describes them.
    pub modes: Option<Object>,
    pub has_empty_scratch: bool,
    pub scratch_sources: Option<Object>,
    pub fifo: Option<String>,
}

/// Gives a job's steps as they end, in the order in which their results are to be applied.
pub struct Follower {
    finished: mpsc::UnboundedReceiver<Finished>,
    watcher: Option<JoinHandle<Result<(), Error>>>,
}

impl Follower {
    /// Begins to follow `job`, which was submitted from a [`request`] for `plan`.
    pub fn new(client: Client, job: JobId, plan: &Plan) -> Self {
        let (sender, finished) = mpsc::unbounded_channel();
        let watcher = watcher::Watcher::new(client, job, plan.steps.len(), sender);
        Self { finished, watcher: Some(tokio::spawn(watcher.watch())) }
    }

    /// The next step, or `None` once the job has ended. A step's failure is not an error here. It is
    /// safe to cancel.
    pub async fn next(&mut self) -> Result<Option<Finished>, Error> {
        if let Some(finished) = self.finished.recv().await {
            return Ok(Some(finished));
        }
        let Some(watcher) = &mut self.watcher else { return Ok(None) };
        let result = watcher.await.expect("only dropping the follower stops its watcher");
        self.watcher = None;
        result.map(|()| None)
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        self.watcher.iter().for_each(JoinHandle::abort);
    }
}
