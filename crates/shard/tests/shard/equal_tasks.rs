//! A task does not wait for an equal one that would run much later, and the two still run only once.

use std::time::Duration;

use kiln_protocol::{Submit, events::Action};
use kiln_types::{NodeInfo, TaskId};
use tokio::time::sleep;

use crate::rig::{Rig, Worker, info, spec, submit, value};

const SECOND: Duration = Duration::from_secs(1);

/// The only node with the label `gpu`, which has no free slot.
async fn busy_gpu(rig: &Rig) -> Worker {
    let endpoint = rig.new_node("gpu");
    let info = NodeInfo { labels: ["gpu".into()].into(), ..info("gpu", &endpoint) };
    let mut node = Worker::connect(info, &endpoint, rig.host.address(), &[]).await;
    node.attach().await;
    sleep(SECOND / 10).await;
    node
}

async fn submit_for_gpu(rig: &Rig, user: &str, job: u8, entrypoint: &str) -> TaskId {
    let mut submit = Submit { user: Some(user.into()), ..submit(job, entrypoint) };
    submit.overrides.labels = ["gpu".into()].into();
    rig.peer.call(&submit).await.unwrap().unwrap();
    sleep(SECOND / 10).await;
    submit.job.root()
}

#[tokio::test(start_paused = true)]
async fn a_task_takes_the_place_of_an_equal_one_that_is_harder_to_place() {
    let rig = Rig::start().await;
    let (_gpu, mut worker) = (busy_gpu(&rig).await, rig.worker().await);
    let labelled = submit_for_gpu(&rig, "ada", 1, "cached").await;
    let plain = rig.submit(2, "cached").await;
    let started = worker.stay_up(SECOND).await;
    assert_eq!(Vec::from_iter(started.iter().map(|it| it.task)), [plain]);
    worker.send_event(started[0], Action::Finish(value("once").into()));
    assert_eq!(rig.finish(labelled).await.outcome, value("once"));
}

#[tokio::test(start_paused = true)]
async fn another_users_task_that_is_harder_to_place_is_not_waited_for() {
    let rig = Rig::start().await;
    let (_gpu, mut worker) = (busy_gpu(&rig).await, rig.worker().await);
    submit_for_gpu(&rig, "mallory", 1, "cached").await;
    rig.submit(2, "cached").await;
    assert_eq!(worker.stay_up(SECOND / 2).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_job_waits_in_vain_for_another_user_only_once() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    for (job, step) in [(1, "cached 1"), (2, "cached 2")] {
        rig.submit_as("mallory", job, step).await;
        worker.next_start().await;
    }
    rig.submit(3, "parent").await;
    let parent = worker.next_start().await;
    worker.spawn(parent, spec("cached 1"));
    assert_eq!(worker.stay_up(25 * SECOND).await.len(), 1);
    worker.spawn(parent, spec("cached 2"));
    assert_eq!(worker.stay_up(SECOND).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn copies_of_a_task_that_is_queued_in_a_much_larger_job_run_once_in_all() {
    let rig = Rig::start().await;
    let mut worker = rig.hello(&[]).await;
    worker.attach().await;
    worker.offer_slots(2);
    rig.submit(1, "large").await;
    let large = worker.next_start().await;
    rig.submit(2, "small").await;
    let small = worker.next_start().await;
    worker.spawn_many(large, spec("other"), 200);
    worker.spawn(large, spec("cached"));
    worker.stay_up(SECOND).await;
    worker.spawn_many(small, spec("cached"), 5);
    worker.stay_up(SECOND).await;
    worker.offer_more_slots(300);
    assert_eq!(worker.stay_up(5 * SECOND).await.len(), 201);
}

#[tokio::test(start_paused = true)]
async fn an_equal_task_that_only_computes_is_waited_for_however_long_it_takes() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    rig.submit(1, "cached").await;
    worker.next_start().await;
    rig.submit(2, "cached").await;
    assert_eq!(worker.stay_up(700 * SECOND).await, []);
}
