//! A user who stores results until their quota refuses more, reads them back, and deletes them.

use std::time::Duration;

use kiln_audit_plan::{Content, Known};
use kiln_client::{Blob, JobRequest};
use kiln_types::JobId;
use tokio::{sync::watch, time::sleep};

use super::{Caller, caller::through_outages};
use crate::record::{Event, now_s};

const RESULT_BYTES: u64 = 400_000;
pub const QUOTA_BYTES: u64 = 4 * RESULT_BYTES + RESULT_BYTES / 2;
/// A turn also ends at this many results, in case the quota is not enforced.
const MAX_KEPT: usize = 24;
const REFUSALS_PER_TURN: usize = 8;
const PAUSE: Duration = Duration::from_millis(300);

/// Every second turn is under a new name, whose first write must be let through. The others wait for
/// the quota that the last turn freed.
pub async fn run(caller: Caller, stopping: watch::Receiver<bool>) {
    while !*stopping.borrow() {
        let user = format!("thrifty-{:08x}", rand::random::<u32>());
        if caller.client.store().set_quota(&user, Some(QUOTA_BYTES)).await == Ok(true) {
            fill_and_free(&caller, &user, &stopping).await;
            fill_and_free(&caller, &user, &stopping).await;
        }
        sleep(PAUSE).await;
    }
}

async fn fill_and_free(caller: &Caller, user: &str, stopping: &watch::Receiver<bool>) {
    let (mut kept, mut refusals) = (Vec::new(), 0);
    while refusals < REFUSALS_PER_TURN && kept.len() < MAX_KEPT && !*stopping.borrow() {
        match store(caller, user, None).await {
            Some(result) => kept.push(result),
            None => refusals += usize::from(!kept.is_empty()),
        }
        sleep(PAUSE).await;
    }
    // A full quota takes nothing away.
    for (_, result) in &kept {
        caller.read(result, 0..RESULT_BYTES).await;
    }
    caller.recorder.note(now_s(), Event::QuotaFreed { user: user.into() });
    for &(job, _) in &kept {
        _ = through_outages(|| caller.client.delete(job)).await;
    }
}

/// Runs a job that returns a blob, on a node that has `label`. Returns `None` if it fails.
pub async fn store(
    caller: &Caller,
    user: &str,
    label: Option<&str>,
) -> Option<(JobId, Known<Blob>)> {
    let (from_s, client) = (now_s(), &caller.client);
    let content = Content { seed: rand::random(), len_bytes: RESULT_BYTES };
    let mut job = JobRequest {
        user: Some(user.into()),
        ..caller.job("stored", &(content.seed, RESULT_BYTES))
    };
    job.overrides.labels.extend(label.map(String::from));
    let id = client.new_id(&job);
    let blob = async {
        through_outages(|| client.submit_as(&job, id)).await?;
        Ok(through_outages(|| client.join(id.root())).await?.value::<Blob>()?)
    };
    let blob = blob.await;
    let event = Event::QuotaWrite {
        job: id.to_string(),
        user: user.into(),
        len_bytes: RESULT_BYTES,
        quota_bytes: QUOTA_BYTES,
        answer: blob.clone().map(drop),
    };
    caller.recorder.note(from_s, event);
    Some((id, Known { blob: blob.ok()?, content }))
}
