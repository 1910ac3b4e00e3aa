//! An ordinary user whose small jobs show what attacks and sick nodes cost everyone else.

use std::time::Duration;

use kiln_audit_plan::{Content, Plan};
use kiln_client::JobRequest;
use tokio::{sync::watch, task::JoinSet, time::sleep};

use super::Caller;
use crate::record::{Event, now_s};

const SUBMIT_EVERY: Duration = Duration::from_millis(400);
/// Too large to ride in the log, so that each job's tasks must fetch from one another's nodes.
const INPUT_BYTES: u64 = 70_000;

/// It does not wait for one job before the next, so a job that is stuck hides nothing.
pub async fn run(caller: Caller, stopping: watch::Receiver<bool>) {
    let mut jobs = JoinSet::new();
    while !*stopping.borrow() {
        jobs.spawn(run_small_job(caller.clone()));
        sleep(SUBMIT_EVERY).await;
    }
    jobs.join_all().await;
}

async fn run_small_job(caller: Caller) {
    let gift = Some(Content { seed: rand::random(), len_bytes: INPUT_BYTES });
    let plan =
        Plan { depth: 1, width: 3, leaf_ms: 50, output_bytes: 9_000, gift, ..Plan::default() };
    let from_s = now_s();
    let input = loop {
        match caller.put(Content { seed: rand::random(), len_bytes: INPUT_BYTES }).await {
            Some(input) => break input,
            None => sleep(SUBMIT_EVERY).await,
        }
    };
    let job = JobRequest { user: Some("alice".into()), ..caller.steps(&plan, &input) };
    let top = caller.submit(&job, false).await;
    caller.recorder.note(from_s, Event::Small { job: top.to_string() });
    if let Some(report) = caller.join(top).await {
        let made = &report.outputs[0].made;
        caller.read(made, 0..made.content.len_bytes).await;
    }
}
