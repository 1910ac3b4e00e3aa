//! No reference enters the ledger once the epoch of its holds has been closed.
//!
//! The rig's services date all their holds to epoch 0.

use std::{sync::Arc, time::Duration};

use kiln_catalog::Command;
use kiln_protocol::{
    CatalogWrite, Join, JoinReply, LiveObjects,
    events::{Action, AttemptReport, Spawn},
    watch::Rerun,
};
use kiln_types::HoldEpoch;
use tokio::time::timeout;

use crate::rig::{Rig, SHARD, spec, submit, value};

const LONG: Duration = Duration::from_secs(5);

async fn close_first_epoch(rig: &Rig) {
    let command = Command::CloseEpochsBefore(HoldEpoch(1));
    rig.peer.call(&CatalogWrite { shard: SHARD, command }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn neither_a_submit_nor_a_rerun_is_accepted_on_holds_that_have_lapsed() {
    let rig = Rig::start().await;
    let _worker = rig.worker().await;
    let (task, late) = (rig.submit(1, "root").await, submit(2, "root"));
    close_first_epoch(&rig).await;
    _ = timeout(LONG, rig.user.call(&late)).await;
    _ = timeout(LONG, rig.user.call(&Rerun { task, job: late.job })).await;
    assert!(matches!(rig.call(&Join { task: late.job.root() }).await, JoinReply::Unknown));
}

#[tokio::test(start_paused = true)]
async fn a_task_whose_spawn_or_result_comes_after_its_holds_have_lapsed_runs_again() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let root = rig.submit(1, "root").await;
    close_first_epoch(&rig).await;
    let (held, child) = (Some(HoldEpoch(0)), Arc::new(spec("child")));
    let spawn = Spawn { held, ..Spawn::of(root.child(child.hash(), 0), child) };
    let report = AttemptReport { held, ..value("late").into() };
    for action in [Action::Spawn(spawn), Action::Finish(report)] {
        let attempt = worker.next_start().await;
        assert_eq!(attempt.task, root);
        worker.send_event(attempt, action);
    }
    let attempt = worker.next_start().await;
    let report = AttemptReport { held: Some(HoldEpoch(1)), ..value("in time").into() };
    worker.send_event(attempt, Action::Finish(report));
    let ended = rig.join(root).await;
    assert_eq!((ended.outcome, ended.counts.tasks), (value("in time"), 1));
}

#[tokio::test(start_paused = true)]
async fn a_job_stays_in_the_ledger_if_the_hold_on_its_segment_has_lapsed() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    rig.submit(1, "root").await;
    close_first_epoch(&rig).await;
    worker.run_next(value("done")).await;
    worker.stay_up(Duration::from_secs(130)).await;
    let page = rig
        .peer
        .call(&LiveObjects { shard: SHARD, from: None, takes_leftovers: false })
        .await
        .unwrap();
    assert!(page.next.is_none(), "there is a segment");
}
