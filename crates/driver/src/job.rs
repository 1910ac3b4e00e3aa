//! A build's one job, whose root is the client. Each batch of commands is a child of that root.

use std::{
    collections::{HashMap, HashSet},
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures::future::try_join_all;
use kiln_client::{Client, Error, JobRequest, Tree, decode};
use kiln_format::blob_handle;
use kiln_net::{NetError, Patience};
use kiln_protocol::SubmitError;
use kiln_protocol::open_jobs::{
    ClientTask, Ends, MAX_REPORTED_TASKS, Report, TaskEnd, Verdict, numbered_child,
};
use kiln_types::{FailureKind, Handle, JobId, JobOptions, Outcome, Refusal, TaskId};
use parking_lot::Mutex;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::{Ending, GUEST, Inputs, PART_COMMANDS, StoredPlan};

/// The job fails, and its commands stop, once it has had no [`Job::report`] for this long.
pub const LEASE: Duration = Duration::from_secs(30);

/// A step that has ended on the client's machine.
pub struct LocalStep {
    /// Its first output.
    pub name: String,
    /// How long it ran.
    pub duration: Duration,
    /// When it ended.
    pub ended: Instant,
    /// Why it failed, if it did.
    pub error: Option<String>,
}

/// A build's job.
pub struct Job {
    /// Its id.
    pub id: JobId,
    pub(crate) client: Client,
    module: Handle,
    child_count: AtomicU32,
    known_end_count: AtomicU64,
    /// Where to send the ends of each batch's tasks. `None` once the job has ended.
    batches: Mutex<Option<HashMap<TaskId, UnboundedSender<TaskEnd>>>>,
    withdrawn: Withdrawn,
}

/// The commands that the client has cancelled, in order to run them itself.
type Withdrawn = Arc<Mutex<HashSet<TaskId>>>;

/// Commands that the cluster has taken.
pub struct Batch {
    /// The tasks that start them, one for each part of their plan.
    pub ids: Vec<TaskId>,
    ends: UnboundedReceiver<TaskEnd>,
    withdrawn: Withdrawn,
}

impl Job {
    /// Submits it. People are shown `title` for it.
    pub async fn open(client: &Client, title: &str, options: JobOptions) -> Result<Self, Error> {
        let module = blob_handle(GUEST).expect("the module is small");
        let root = JobRequest { options, ..JobRequest::new(module, "build", &(title,))? };
        // Nearly always, an earlier build has stored the module.
        let id = match client.open_job(root.clone(), LEASE).await {
            Err(Error::Submit(SubmitError::Refused(Refusal::UnknownObject { .. }))) => {
                client.put_bytes(GUEST).await?;
                client.open_job(root, LEASE).await?
            }
            opened => opened?,
        };
        Ok(Self {
            id,
            client: client.clone(),
            module,
            child_count: AtomicU32::new(0),
            known_end_count: AtomicU64::new(0),
            batches: Mutex::new(Some(HashMap::new())),
            withdrawn: Withdrawn::default(),
        })
    }

    /// Starts the commands of a stored plan. Their ends come only while [`Self::follow`] is polled.
    pub async fn start(
        &self,
        plan: StoredPlan,
        Inputs { root, tables }: Inputs,
    ) -> Result<Batch, Error> {
        let tables = match tables {
            Some((times, modes)) => Some((Tree::try_from(times)?, Tree::try_from(modes)?)),
            None => None,
        };
        let (root, (sender, ends)) = (Tree::try_from(root)?, unbounded_channel());
        let adds = plan.parts.iter().map(async |part| {
            let args = (&plan.blob, (part.start, part.end), &root, &tables);
            let call = JobRequest::new(self.module, "batch", &args)?;
            let number = self.child_count.fetch_add(1, Relaxed);
            let id = numbered_child(self.id, number);
            self.batches.lock().as_mut().map(|it| it.insert(id, sender.clone()));
            self.client.add_task(self.id, number, &call).await.map(|()| id)
        });
        let ids = try_join_all(Vec::from_iter(adds)).await?;
        Ok(Batch { ids, ends, withdrawn: self.withdrawn.clone() })
    }

    /// Cancels a command. It ends as [`Ending::Withdrawn`], unless it has ended already.
    pub async fn withdraw(&self, task: TaskId) -> Result<(), Error> {
        self.withdrawn.lock().insert(task);
        self.client.cancel(task).await
    }

    /// Passes each task's end to its batch, until the job itself has ended. After an error, it can go on
    /// from where it was. It is an error if the cluster says nothing for as long as `patience`.
    pub async fn follow(&self, patience: Duration) -> Result<Outcome, Error> {
        loop {
            let ends = self.client.await_ends(self.id, self.end_count());
            match Patience::within(patience, || false, ends).await.ok_or(NetError::Silent)?? {
                Ends::Job(outcome) => {
                    self.batches.lock().take();
                    return Ok(outcome);
                }
                Ends::Tasks(ends) => {
                    self.known_end_count.fetch_add(ends.len() as u64, Relaxed);
                    let mut batches = self.batches.lock();
                    let batches = batches.as_mut().expect("the job has not ended");
                    for end in ends {
                        let batch = batches.remove(&end.id);
                        let batch = batch.as_ref().or(batches.get(&end.parent));
                        batch.inspect(|it| _ = it.send(end));
                    }
                }
            }
        }
    }

    /// How many of its tasks are known to have ended on the cluster.
    pub fn end_count(&self) -> u64 {
        self.known_end_count.load(Relaxed)
    }

    /// Whether any batch is under way.
    pub fn has_batches(&self) -> bool {
        self.batches.lock().as_ref().is_some_and(|it| !it.is_empty())
    }

    /// Renews the job's lease, and adds `steps` to it. A `verdict` ends it, and cancels its commands.
    pub async fn report(
        &self,
        mut steps: Vec<LocalStep>,
        mut verdict: Option<Verdict>,
    ) -> Result<(), Error> {
        loop {
            let page = steps.drain(..steps.len().min(MAX_REPORTED_TASKS));
            let tasks = Vec::from_iter(page.map(|step| ClientTask {
                number: self.child_count.fetch_add(1, Relaxed),
                name: step.name,
                duration: step.duration.into(),
                since_end: step.ended.elapsed().into(),
                error: step.error,
            }));
            let verdict = verdict.take_if(|_| steps.is_empty());
            self.client.report_work(&Report { job: self.id, tasks, verdict }).await?;
            if steps.is_empty() {
                return Ok(());
            }
        }
    }
}

impl Batch {
    /// Tells how each command ends, by its index in `names`, which are those of the batch's plan. Each
    /// is told once, unless this returns an error.
    pub async fn follow(
        mut self,
        names: Vec<String>,
        mut tell: impl FnMut(usize, Ending),
    ) -> Result<(), Error> {
        let mut live: HashMap<String, usize> = names.into_iter().zip(0..).collect();
        while let Some(TaskEnd { id, entrypoint, outcome, duration, .. }) = self.ends.recv().await {
            if let Some(part) = self.ids.iter().position(|it| *it == id) {
                let refused: Vec<u32> = match outcome {
                    Outcome::Succeeded(result) => decode(&result)?,
                    Outcome::Failed(failure) => return Err(Error::Failed(failure)),
                    Outcome::Cancelled => Vec::new(),
                };
                for (_, index) in live.extract_if(|_, index| *index / PART_COMMANDS == part) {
                    let is_refused = refused.contains(&((index % PART_COMMANDS) as u32));
                    tell(index, if is_refused { Ending::Refused } else { Ending::Cancelled });
                }
                continue;
            }
            let ending = match outcome {
                Outcome::Succeeded(result) => {
                    Ending::Exited { output: decode(&result)?, duration: duration.map(Into::into) }
                }
                Outcome::Failed(failure) => match failure.kind {
                    FailureKind::Refused(Refusal::NoNodeWithMemory { .. }) => Ending::Refused,
                    _ => Ending::Failed(Arc::unwrap_or_clone(failure)),
                },
                Outcome::Cancelled if self.withdrawn.lock().remove(&id) => Ending::Withdrawn,
                // The batch's next try may run it again.
                Outcome::Cancelled => continue,
            };
            live.remove(&entrypoint).into_iter().zip([ending]).for_each(|(at, it)| tell(at, it));
        }
        live.into_values().for_each(|index| tell(index, Ending::JobEnded));
        Ok(())
    }
}
