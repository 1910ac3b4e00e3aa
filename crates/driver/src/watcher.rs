//! Finds out which steps have ended, while their job runs.
//!
//! The root's log says which result of each step counts, and in what order. The list of the job's
//! tasks leads to those results, and says which were reused. Neither costs a task or a commit.

use std::{
    collections::{HashMap, VecDeque},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use kiln_client::{Blob, Client, Error, Tree};
use kiln_steps::{Report, STEP_FAILED, digest};
use kiln_types::{AttemptId, JobId, Object};
use kiln_watch::{AttemptRecord, Fate, PEEK_BYTES, Select, TaskStatus, TaskView};
use serde::Deserialize;
use tokio::{
    sync::mpsc::UnboundedSender,
    task::JoinSet,
    time::{Instant, timeout},
};

use crate::{Finished, Output};

/// The pause between looks is a twentieth of the job's age, within these bounds. The job's end cuts
/// it short.
const MIN_PAUSE: Duration = Duration::from_millis(20);
const MAX_PAUSE: Duration = Duration::from_millis(100);
const JOINS_AT_ONCE: usize = 256;

pub(crate) struct Watcher {
    client: Client,
    job: JobId,
    sender: UnboundedSender<Finished>,
    /// The version of the job up to which its tasks have been listed.
    version: u32,
    /// The results of the commands that have exited, by their tasks' names and their digests.
    results: HashMap<(String, u64), Exited>,
    log: Log,
    /// The reports of each step that were passed on.
    sent: Vec<Vec<Report>>,
    /// Whether an attempt has contradicted an earlier one. Everything is passed on again from there,
    /// since it may overwrite what that step wrote.
    has_diverged: bool,
}

struct Exited {
    output: Output,
    /// How long it ran, unless it was reused.
    duration: Option<Duration>,
}

/// The log of the root's latest attempt.
#[derive(Default)]
struct Log {
    attempt: Option<AttemptRecord>,
    read_bytes: u64,
    partial_line: Vec<u8>,
    /// The reports that have yet to be passed on.
    reports: VecDeque<Report>,
    /// How many of each step's have been.
    passed_counts: HashMap<u32, usize>,
    has_failure: bool,
}

#[derive(Deserialize)]
struct Details {
    code: u32,
    stdout: Blob,
    stderr: Blob,
    files: Tree,
    removed: Option<Blob>,
    observed: Option<Blob>,
    modes: Option<Blob>,
    #[serde(default)]
    has_empty_scratch: bool,
    scratch_sources: Option<Blob>,
    fifo: Option<String>,
}

impl Watcher {
    pub(crate) fn new(
        client: Client,
        job: JobId,
        step_count: usize,
        sender: UnboundedSender<Finished>,
    ) -> Self {
        let (results, log, sent) = (HashMap::new(), Log::default(), vec![vec![]; step_count]);
        Self { client, job, sender, version: 0, results, log, sent, has_diverged: false }
    }

    pub(crate) async fn watch(mut self) -> Result<(), Error> {
        let (client, root, began) = (self.client.clone(), self.job.root(), Instant::now());
        // A call that is not polled could keep the client's turn to search for a new leader.
        let mut end = JoinSet::new();
        end.spawn(async move { client.join(root).await });
        let joined = loop {
            let pause = (began.elapsed() / 20).clamp(MIN_PAUSE, MAX_PAUSE);
            if let Ok(Some(joined)) = timeout(pause, end.join_next()).await {
                break joined.expect("only dropping the set stops the join")?;
            }
            // A task ends before it is reported, so the list then has all that is in the log.
            self.read_log().await?;
            self.list_tasks().await?;
            self.pass_on()?;
        };
        self.list_tasks().await?;
        self.read_log().await?;
        self.pass_on()?;
        let count: usize = match joined.value() {
            Err(Error::Failed(failure))
                if failure.message == STEP_FAILED && self.log.has_failure =>
            {
                return Ok(());
            }
            count => count?,
        };
        // A log loses its start if the store has no room for it.
        match count.saturating_sub(self.log.passed_counts.values().sum()) {
            0 => Ok(()),
            lost => Err(Error::BadResult(format!("the job's log lacks {lost} steps; build again"))),
        }
    }

    /// Notes the root's attempt, and joins the commands that have exited since the last time.
    async fn list_tasks(&mut self) -> Result<(), Error> {
        let (since, mut next) = (self.version, Some(0));
        while let Some(from) = next {
            let page =
                kiln_watch::page(&self.client, self.job, Select::WithLogs, since, from).await?;
            // A task on this page may change again while the later pages are read.
            if from == 0 {
                self.version = page.job.version;
            }
            next = page.next;
            let (root, mut commands): (Vec<_>, _) =
                page.tasks.into_iter().partition(|it| it.index == 0);
            root.iter().for_each(|root| self.log.follow(root));
            commands.retain(|it| {
                matches!(it.history.status, TaskStatus::Succeeded | TaskStatus::Reused)
            });
            let joins = stream::iter(commands).map(|task| join(&self.client, task));
            let mut joins = joins.buffer_unordered(JOINS_AT_ONCE);
            while let Some((key, exited)) = joins.try_next().await? {
                let earlier = self.results.get(&key).and_then(|it| it.duration);
                self.results
                    .insert(key, Exited { duration: exited.duration.or(earlier), ..exited });
            }
        }
        Ok(())
    }

    /// Reads on in the root's log: from the store once it has ended, and until then from its node.
    async fn read_log(&mut self) -> Result<(), Error> {
        let Some(attempt) = self.log.attempt.clone() else { return Ok(()) };
        if let Some(stored) = &attempt.log {
            let rest = self.log.read_bytes.min(stored.handle.len_bytes)..stored.handle.len_bytes;
            self.log.take(&self.client.store().read(stored, rest).await?);
            return Ok(());
        }
        let id = AttemptId { task: self.job.root(), number: attempt.number };
        loop {
            let asked = vec![(id, self.log.read_bytes)];
            let answer = kiln_watch::peek(&self.client, self.job, attempt.node, asked).await?;
            // A node keeps only the end of the log of an attempt that has left it.
            let more = answer.and_then(|mut all| all.pop());
            let more = more.filter(|it| it.log_from == self.log.read_bytes).map(|it| it.log);
            let more = more.unwrap_or_default();
            self.log.take(&more);
            if more.len() < PEEK_BYTES {
                return Ok(());
            }
        }
    }

    /// Sends the reports on, as far as their results are known.
    fn pass_on(&mut self) -> Result<(), Error> {
        while let Some(report) = self.log.reports.pop_front() {
            let exited = match report.result.map(|it| self.results.get(&(report.text.clone(), it)))
            {
                Some(None) => {
                    self.log.reports.push_front(report);
                    break;
                }
                exited => exited.flatten(),
            };
            let unknown = || Error::BadResult(format!("no step matches the report `{report}`"));
            let sent = self.sent.get_mut(report.step as usize).ok_or_else(unknown)?;
            let passed_count = self.log.passed_counts.entry(report.step).or_default();
            let earlier = sent.get(*passed_count);
            self.has_diverged |= earlier.is_some_and(|earlier| *earlier != report);
            let is_news = earlier.is_none() || self.has_diverged;
            if is_news {
                sent.truncate(*passed_count);
                sent.push(report.clone());
            }
            *passed_count += 1;
            self.log.has_failure |= exited.is_none_or(|it| it.output.code != 0);
            if is_news {
                _ = self.sender.send(Finished {
                    step: report.step,
                    news: report.news,
                    outcome: exited.map(|it| it.output.clone()).ok_or(report.text),
                    reused: exited.is_some_and(|it| it.duration.is_none()),
                    duration: exited.and_then(|it| it.duration).unwrap_or_default(),
                    memory_bytes: report.memory_bytes,
                    also_after: report.also_after,
                });
            }
        }
        Ok(())
    }
}

impl Log {
    /// Begins anew if the root has restarted. The new attempt reports every step again.
    fn follow(&mut self, root: &TaskView) {
        let counts = |attempt: &&AttemptRecord| matches!(attempt.fate, Fate::Live | Fate::Accepted);
        let attempt = root.history.attempts.iter().find(counts).cloned();
        if attempt.as_ref().map(|it| it.number) != self.attempt.as_ref().map(|it| it.number) {
            *self = Self::default();
        }
        self.attempt = attempt;
    }

    fn take(&mut self, bytes: &[u8]) {
        self.read_bytes += bytes.len() as u64;
        for piece in bytes.split_inclusive(|&byte| byte == b'\n') {
            self.partial_line.extend(piece);
            if let Some(line) = self.partial_line.strip_suffix(b"\n") {
                // The node may add notes of its own.
                self.reports.extend(String::from_utf8_lossy(line).parse::<Report>());
                self.partial_line.clear();
            }
        }
    }
}

async fn join(client: &Client, task: TaskView) -> Result<((String, u64), Exited), Error> {
    let details: Details = client.join(task.id).await?.value()?;
    let object = |blob: Blob| blob.object().clone();
    let output = Output {
        code: details.code as i32,
        stdout: object(details.stdout),
        stderr: object(details.stderr),
        files: details.files.object().clone(),
        removed: details.removed.map(object),
        observed: details.observed.map(object),
        modes: details.modes.map(object),
        has_empty_scratch: details.has_empty_scratch,
        scratch_sources: details.scratch_sources.map(object),
        fifo: details.fifo,
    };
    let blobs =
        [&output.stdout, &output.stderr].into_iter().chain(&output.removed).chain(&output.observed);
    let digest =
        digest(output.code, blobs.chain([&output.files]).map(|it: &Object| it.handle.to_string()));
    let attempt = task.attempt().filter(|_| task.history.status == TaskStatus::Succeeded);
    let duration = attempt.map(|it| Duration::from(it.ended).saturating_sub(it.began.into()));
    Ok(((task.call.entrypoint, digest), Exited { output, duration }))
}
