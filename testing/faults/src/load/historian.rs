//! A user who comes back to jobs once they have moved from the ledger to the archive in the store.

use std::{collections::BTreeMap, time::Duration};

use kiln_audit_plan::Plan;
use kiln_client::JobRequest;
use kiln_protocol::watch::{GetTasks, JobsCursor, ListJobs, Select};
use kiln_types::{JobId, ShardId, TaskId};
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};
use tokio::{sync::watch, time::sleep};

use super::{Caller, caller::through_outages};
use crate::record::{Answer, Event, Question, now_s};

const USER: &str = "historian";
const PAUSE: Duration = Duration::from_millis(300);

/// A job that has ended.
struct Finished {
    id: JobId,
    job: JobRequest,
    /// Its tasks that were joined as it ended. There are none if it is to be deleted.
    tasks: Vec<TaskId>,
}

struct Historian {
    caller: Caller,
    rng: StdRng,
    in_ledger: BTreeMap<JobId, Finished>,
    archived: Vec<Finished>,
    deleted: Vec<JobId>,
}

pub async fn run(caller: Caller, rng: StdRng, stopping: watch::Receiver<bool>) {
    let (in_ledger, archived, deleted) = Default::default();
    let mut historian = Historian { caller, rng, in_ledger, archived, deleted };
    while !*stopping.borrow() {
        match historian.rng.random_ratio(1, 4) {
            true => historian.run_job_to_delete().await,
            false => historian.run_job_to_keep().await,
        }
        historian.find_archived().await;
        historian.revisit_archived().await;
        historian.revisit_deleted().await;
        sleep(PAUSE).await;
    }
}

impl Historian {
    async fn run_job_to_keep(&mut self) {
        let plan = Plan { depth: 1, width: 2, output_bytes: 9_000, ..Plan::default() };
        let caller = &self.caller;
        let job = JobRequest { user: Some(USER.into()), ..caller.steps(&plan, &caller.input) };
        let top = caller.submit(&job, false).await;
        caller.join(top).await;
        let request = GetTasks { job: top.job, select: Select::All, since: 0, from: 0 };
        let Ok(Ok(page)) = caller.client.leaders().call(&request).await else { return };
        let steps = page.tasks.iter().filter(|task| task.call.entrypoint == "step");
        let tasks = Vec::from_iter(steps.map(|task| task.id));
        for &task in &tasks {
            caller.join(task).await;
        }
        self.in_ledger.insert(top.job, Finished { id: top.job, job, tasks });
    }

    async fn run_job_to_delete(&mut self) {
        let client = &self.caller.client;
        let job = JobRequest { user: Some(USER.into()), ..self.caller.job("nothing", &(0,)) };
        if let Ok(id) = through_outages(|| client.submit(&job)).await {
            self.in_ledger.insert(id, Finished { id, job, tasks: Vec::new() });
        }
    }

    /// A listing that begins at the newest segment has only jobs that have left the ledger.
    async fn find_archived(&mut self) {
        let leaders = self.caller.client.leaders().clone();
        for shard in ShardId::all(leaders.shard_count()) {
            let from = Some(JobsCursor::Archived(u32::MAX, 0));
            let page = leaders.call(&ListJobs { shard, user: Some(USER.into()), from }).await;
            for listed in page.into_iter().flat_map(|page| page.jobs) {
                let Some(finished) = self.in_ledger.remove(&listed.id) else { continue };
                self.caller.recorder.note(now_s(), Event::Archived { job: listed.id.to_string() });
                if !finished.tasks.is_empty() {
                    self.archived.push(finished);
                } else if through_outages(|| self.caller.client.delete(listed.id)).await.is_ok() {
                    self.deleted.push(listed.id);
                }
            }
        }
    }

    /// Joins one of its tasks, reads the result, and submits the job again under the same key.
    async fn revisit_archived(&mut self) {
        let Some(Finished { id, job, tasks }) = self.archived.choose(&mut self.rng) else { return };
        if let Some(&task) = tasks.choose(&mut self.rng)
            && let Some(report) = self.caller.join(task).await
        {
            self.caller.read_all(&report).await;
        }
        let (from_s, found) = (now_s(), through_outages(|| self.caller.client.submit(job)).await);
        self.note(from_s, Question::ArchivedKey, *id, id, found.map(|id| id.to_string()));
    }

    async fn revisit_deleted(&mut self) {
        let Some(&id) = self.deleted.choose(&mut self.rng) else { return };
        let (from_s, joined) =
            (now_s(), through_outages(|| self.caller.client.join(id.root())).await);
        let code = joined.map_or_else(|problem| problem.code, |_| "a result".into());
        self.note(from_s, Question::DeletedJob, id, "job_deleted", Ok(code));
    }

    fn note(
        &self,
        from_s: f64,
        question: Question,
        job: JobId,
        expected: impl ToString,
        answer: Answer<String>,
    ) {
        let (about, expected) = (job.to_string(), expected.to_string());
        self.caller.recorder.note(from_s, Event::Asked { question, about, expected, answer });
    }
}
