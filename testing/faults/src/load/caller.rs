//! A client that records all that it sends and gets back.

use std::{ops::Range, sync::Arc, time::Duration};

use anyhow::Result;
use futures::StreamExt;
use kiln_audit_plan::{Content, Known, Plan, Swarm, file_name};
use kiln_client::{Blob, Client, JobRequest, Joined, Settings, Tree};
use kiln_protocol::watch::{Fate, GetTasks, Select};
use kiln_store::Item;
use kiln_types::{Handle, JobId, Object, TaskId};
use parking_lot::Mutex;
use serde::Serialize;

use super::editor::Version;
use crate::record::{Answer, Ended, Event, Made, Outcome, Problem, Recorder, now_s};

pub type Report = kiln_audit_plan::Report<Blob, Tree>;

const GUEST: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/audit.wasm"));
const INPUT_BYTES: u64 = 3 << 20;
const READ_WIDTH: usize = 8;
const READ_TRIES: usize = 4;
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// The calls about jobs go on until they get an answer other than an outage.
#[derive(Clone)]
pub struct Caller {
    pub client: Client,
    pub recorder: Recorder,
    /// What jobs read, unless they are given something else.
    pub input: Known<Blob>,
    settings: Settings,
    module: Handle,
    /// Every job that was accepted, in order.
    pub accepted: Arc<Mutex<Vec<TaskId>>>,
    /// The uploads that stay pinned, and so must never be lost.
    pub kept: Arc<Mutex<Vec<Known<Blob>>>>,
    /// The same, for the trees of those who edit.
    pub(super) kept_versions: Arc<Mutex<Vec<Version>>>,
}

impl Caller {
    pub async fn connect(settings: Settings, recorder: Recorder) -> Result<Self> {
        let client = Client::connect(settings.clone()).await?;
        let module = client.put_bytes(GUEST).await?.handle();
        let content = Content { seed: rand::random(), len_bytes: INPUT_BYTES };
        let input = Known { blob: client.put_bytes(content.bytes()).await?, content };
        let (accepted, kept, kept_versions) = Default::default();
        Ok(Self { client, recorder, input, settings, module, accepted, kept, kept_versions })
    }

    /// The same caller with a new client, which has nothing cached.
    pub async fn afresh(&self) -> Result<Self> {
        Ok(Self { client: Client::connect(self.settings.clone()).await?, ..self.clone() })
    }

    pub fn job(&self, entrypoint: &str, args: &impl Serialize) -> JobRequest {
        JobRequest::new(self.module, entrypoint, args)
            .expect("the harness's arguments are plain data")
    }

    pub fn steps(&self, plan: &Plan, input: &Known<Blob>) -> JobRequest {
        let mut job = self.job("step", &("top", plan, input));
        job.overrides.labels.extend(plan.label.clone());
        job
    }

    pub fn swarm(&self, shape: &Swarm) -> JobRequest {
        self.job("swarm", &(shape, &self.input))
    }

    pub async fn put(&self, content: Content) -> Option<Known<Blob>> {
        let from_s = now_s();
        let blob = self.client.put_bytes(content.bytes()).await.map_err(Problem::from);
        let answer = blob.clone().map(|blob| blob.handle().to_string());
        self.recorder.note(from_s, Event::Put { answer });
        Some(Known { blob: blob.ok()?, content })
    }

    /// Gives the job's top task. `floods` says that it wants more slots than there are.
    pub async fn submit(&self, job: &JobRequest, floods: bool) -> TaskId {
        let new_id = self.client.new_id(job);
        let event = |answer: Answer<&JobId>| Event::Submit {
            job: answer.as_ref().map_or(new_id, |&&id| id).to_string(),
            floods,
            doomed: job.entrypoint == "doomed",
            answer: answer.map(drop),
        };
        // If the job's key names an earlier job, the answer is that one's id.
        let accepted = self.persist(|| self.client.submit_as(job, new_id), event).await;
        self.accepted.lock().extend(accepted.map(|id| id.root()));
        accepted.unwrap_or(new_id).root()
    }

    /// Gives the report, if the task succeeded.
    pub async fn join(&self, task: TaskId) -> Option<Report> {
        let event =
            |answer: Answer<&_>| Event::Join { task: task.to_string(), answer: answer.map(ended) };
        let joined = self.persist(|| self.client.join(task), event).await?;
        if let Some(log) = &joined.log {
            let from_s = now_s();
            let bytes = self.client.read(log).await.map_err(Problem::from);
            let answer = bytes.map(|bytes| String::from_utf8_lossy(&bytes).into());
            self.recorder.note(from_s, Event::Log { task: task.to_string(), answer });
        }
        joined.value().ok()
    }

    /// The same, for a task that should have ended. To get no answer within `limit` is an error.
    pub async fn join_within(&self, task: TaskId, limit: Duration) -> Option<Report> {
        let from_s = now_s();
        tokio::time::timeout(limit, self.join(task)).await.unwrap_or_else(|_| {
            let message = format!("the join got no answer in {limit:?}");
            let answer = Err(Problem { code: "no_answer".into(), message });
            self.recorder.note(from_s, Event::Join { task: task.to_string(), answer });
            None
        })
    }

    /// It records nothing if no attempt was accepted, or the job is no longer kept.
    pub async fn ask_which_was_accepted(&self, task: TaskId) {
        let request = GetTasks { job: task.job, select: Select::One(task), since: 0, from: 0 };
        let (from_s, leaders) = (now_s(), self.client.leaders());
        let page = through_outages(|| async { Ok(leaders.call(&request).await?) }).await;
        let views = page.into_iter().flatten().flat_map(|page| page.tasks);
        for attempt in views.flat_map(|view| view.history.attempts) {
            if attempt.fate == Fate::Accepted {
                let (task, number) = (task.to_string(), attempt.number);
                self.recorder.note(from_s, Event::Accepted { task, number });
            }
        }
    }

    /// Gives how long it took.
    pub async fn cancel(&self, task: TaskId) -> f64 {
        let from_s = now_s();
        let event =
            |answer: Answer<&()>| Event::Cancel { task: task.to_string(), answer: answer.copied() };
        self.persist(|| self.client.cancel(task), event).await;
        now_s() - from_s
    }

    async fn persist<T, F: Future<Output = Result<T, kiln_client::Error>>>(
        &self,
        call: impl Fn() -> F,
        event: impl Fn(Answer<&T>) -> Event,
    ) -> Option<T> {
        loop {
            let from_s = now_s();
            let answer = call().await.map_err(Problem::from);
            self.recorder.note(from_s, event(answer.as_ref().map_err(Problem::clone)));
            match answer {
                Err(problem) if problem.is_outage() => tokio::time::sleep(RETRY_PAUSE).await,
                answer => return answer.ok(),
            }
        }
    }

    /// Reads part of a blob, by the hint that came with it.
    pub async fn read(&self, known: &Known<Blob>, range: Range<u64>) {
        let found = async { Ok(known.blob.object().clone()) };
        self.read_found(known.blob.handle().to_string(), found, known.content, range).await;
    }

    /// Reads a blob by its handle alone, as `kiln get` does.
    pub async fn read_by_handle(&self, known: &Known<Blob>) {
        let (handle, content) = (known.blob.handle(), known.content);
        let (what, found) = (format!("{handle} by its handle"), self.client.resolve(handle));
        self.read_found(what, found, content, 0..content.len_bytes).await;
    }

    /// Reads one of a report's outputs through its tree.
    pub async fn read_bundled(&self, report: &Report, index: usize) {
        let (Some(bundle), output) = (&report.bundle, &report.outputs[index]) else { return };
        let (name, content) = (file_name(&output.path), output.made.content);
        let found = async {
            match self.client.store().lookup(bundle.object(), &name).await?.map(|it| it.item) {
                Some(Item::File { object, .. }) => Ok(object),
                _ => Err(kiln_client::Error::BadResult("the tree lacks that file".into())),
            }
        };
        let what = format!("{name} in {}", bundle.handle());
        self.read_found(what, found, content, 0..content.len_bytes).await;
    }

    /// Reads every output of a report, whole.
    pub async fn read_all(&self, report: &Report) {
        let made = report.outputs.iter().map(|output| &output.made);
        let reads = Vec::from_iter(made.map(|it| self.read(it, 0..it.content.len_bytes)));
        let each = futures::stream::iter(reads).buffer_unordered(READ_WIDTH).count();
        tokio::join!(each, self.read_bundled(report, report.outputs.len() - 1));
    }

    /// Tries a read of a joined result several times. Each failure is recorded, and judged as any read's is.
    pub async fn read_patiently<T, F: Future<Output = Result<T, kiln_client::Error>>>(
        &self,
        what: &str,
        read: impl Fn() -> F,
    ) -> Answer<T> {
        let mut tries_left = READ_TRIES;
        loop {
            let (from_s, answer) = (now_s(), read().await.map_err(Problem::from));
            tries_left -= 1;
            match answer {
                Err(problem) if tries_left > 0 => {
                    self.recorder.note(from_s, Event::ReadFailed { what: what.into(), problem })
                }
                answer => return answer,
            }
        }
    }

    pub(super) async fn read_found(
        &self,
        what: String,
        found: impl Future<Output = Result<Object, kiln_client::Error>>,
        content: Content,
        range: Range<u64>,
    ) {
        let from_s = now_s();
        let bytes = async { Ok(self.client.store().read(&found.await?, range.clone()).await?) };
        let bytes: Result<_, kiln_client::Error> = bytes.await;
        let answer = bytes.map(|bytes| blake3::hash(&bytes).to_string()).map_err(Problem::from);
        self.recorder.note(from_s, Event::Read { what, content, range, answer });
    }
}

/// Makes a call that the record need not show, until it gets an answer other than an outage.
pub async fn through_outages<T, F: Future<Output = Result<T, kiln_client::Error>>>(
    call: impl Fn() -> F,
) -> Answer<T> {
    loop {
        match call().await.map_err(Problem::from) {
            Err(problem) if problem.is_outage() => tokio::time::sleep(RETRY_PAUSE).await,
            answer => return answer,
        }
    }
}

fn ended(joined: &Joined) -> Ended {
    let outcome = match joined.value::<Report>() {
        Ok(Report { outputs, bundle, failures, complaints }) => {
            let made = |output: kiln_audit_plan::Output<Blob>| Made {
                path: output.path,
                signs: output.signs,
                nonce: output.made.content.seed,
                handle: output.made.blob.handle().to_string(),
            };
            let bundle = bundle.map(|tree| tree.handle().to_string());
            Outcome::Succeeded {
                outputs: outputs.into_iter().map(made).collect(),
                bundle,
                failures,
                complaints,
            }
        }
        Err(kiln_client::Error::Cancelled) => Outcome::Cancelled,
        Err(error) => Outcome::Failed(error.to_string()),
    };
    let published = joined.published.iter().map(|(name, it)| (name.clone(), it.handle.to_string()));
    Ended { outcome, published: published.collect(), reused: joined.counts.reused }
}
