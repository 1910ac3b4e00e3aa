//! No call that a user may make harms the shard.

use std::time::Duration;

use kiln_catalog::Command;
use kiln_protocol::{
    Cancel, CatalogWrite, GetRoster, JobGone, Join, JoinReply, LiveObjects, Submit, SubmitError,
    events::Action,
};
use kiln_types::{Handle, Home, Object, ObjectKind, Outcome, PackId};
use tokio::time::{advance, sleep};

use crate::rig::{Rig, SHARD, spec, submit, value};

#[tokio::test(start_paused = true)]
async fn a_submit_too_large_for_the_log_is_refused_and_the_leader_stays() {
    let rig = Rig::start().await;
    let (term, mut job) = (rig.term(), submit(1, "root"));
    job.overrides.labels.insert("x".repeat(9 << 20));
    assert!(rig.call(&job).await.is_err());
    assert_eq!(rig.term(), term);
}

#[tokio::test(start_paused = true)]
async fn a_catalog_write_too_large_for_the_log_does_not_end_the_leadership() {
    let rig = Rig::start().await;
    let (term, command) = (rig.term(), Command::Hold(vec![PackId([0; 16]); 600_000]));
    let write = CatalogWrite { shard: SHARD, command };
    // A user's is refused sooner, as it is decoded.
    assert!(rig.user.call(&write).await.unwrap_err().refusal.is_some());
    rig.peer.call(&write).await.unwrap();
    assert_eq!(rig.term(), term);
}

#[tokio::test(start_paused = true)]
async fn jobs_with_many_inline_arguments_do_not_stop_collection() {
    let rig = Rig::start().await;
    let _worker = rig.worker().await;
    for job in 0..4 {
        let inline = |len_bytes| Object {
            handle: Handle { kind: ObjectKind::Blob, len_bytes, hash: [job; 32] },
            home: Home::Inline(vec![job; 4096].into()),
        };
        let mut call = submit(job, "root");
        call.args.objects = (0..1_300).map(inline).collect();
        rig.call(&call).await.unwrap();
    }
    rig.peer.call(&LiveObjects { shard: SHARD, from: None, takes_leftovers: false }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_expired_job_says_so_and_its_key_makes_a_new_one() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let nightly = |job| Submit { key: Some("nightly".into()), ..submit(job, "root") };
    let first = rig.call(&nightly(1)).await.unwrap();
    worker.run_next(value("monday")).await;
    assert_eq!(rig.call(&nightly(2)).await, Ok(first));

    while !matches!(rig.call(&Join { task: first.root() }).await, JoinReply::Gone(JobGone::Expired))
    {
        advance(Duration::from_secs(12 * 3600)).await;
        sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(rig.call(&nightly(1)).await, Err(SubmitError::Gone(JobGone::Expired)));
    assert_eq!(rig.call(&nightly(2)).await, Err(SubmitError::Gone(JobGone::Expired)));
    assert_eq!(rig.call(&nightly(3)).await, Ok(nightly(3).job));
}

#[tokio::test(start_paused = true)]
async fn a_cancel_of_a_large_job_is_acknowledged_only_once_all_of_it_has_ended() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let job = rig.submit(1, "root").await;
    let root = worker.next_start().await;
    worker.offer_slots(0);
    (0..4).for_each(|batch| worker.spawn_many(root, spec(&batch.to_string()), 10_000));
    // With no live attempt in the job, the acknowledgement has no node to wait for.
    worker.send_event(
        root,
        Action::Park { open_children: 40_000, others: Vec::new(), deadline: None },
    );
    worker.stay_up(Duration::from_secs(1)).await;
    let waiting = async || rig.call(&GetRoster { shard: SHARD }).await.waiting;
    assert_eq!(waiting().await, 40_000);

    rig.call(&Cancel { task: job }).await;
    assert_eq!(waiting().await, 0);
    assert_eq!(rig.join(job).await.outcome, Outcome::Cancelled);
}
