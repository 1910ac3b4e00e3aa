//! The host decides when a guest starts, runs and stops.

use kiln_sandbox::{Sandbox, SandboxConfig};
use kiln_types::Stopped;

use crate::fake::{Farm, NONE, config, until, value};

#[tokio::test]
async fn a_guest_does_nothing_before_it_is_started_and_nothing_if_that_is_refused() {
    let farm = Farm::new();
    let host = farm.host();
    let held = host.hold.write().await;
    let run = tokio::spawn(host.run(farm.spec("say", (["early"],), &[]).await));
    until(|| host.record.lock().start_count == 1).await;
    assert!(host.record.lock().memory_bytes > 0, "it is allocated before it starts");
    host.record.lock().is_stopped = true;
    drop(held);
    assert_eq!(run.await.unwrap(), Err(Stopped));
    let record = host.record.lock();
    assert_eq!((record.lines.len(), record.checkpoint_count, record.freed_count), (0, 0, 1));
}

#[tokio::test]
async fn a_checkpoint_holds_a_spinning_guest_then_resumes_it_then_stops_it() {
    let farm = Farm::new();
    let host = farm.host();
    let checkpoints = || host.record.lock().checkpoint_count;
    let run = tokio::spawn(host.run(farm.spec("spin", NONE, &[]).await));
    until(|| checkpoints() > 0).await;
    let held = host.hold.write().await;
    let before = checkpoints();
    value::<(u64, u64)>(farm.run("burn", (50,)).await);
    assert!(checkpoints() <= before + 1);
    drop(held);
    until(|| checkpoints() > before + 3).await;
    host.record.lock().is_stopped = true;
    assert_eq!(run.await.unwrap(), Err(Stopped));
    assert_eq!(host.record.lock().freed_count, 1);
}

#[tokio::test]
async fn dropping_a_run_frees_a_guest_that_spins_sleeps_or_waits() {
    let farm = Farm::new();
    for spec in [
        farm.spec("spin", NONE, &[]).await,
        farm.spec("sleep", (3_000_000,), &[]).await,
        farm.spec("first", ([3_000_000],), &[]).await,
    ] {
        let host = farm.host();
        let run = tokio::spawn(host.run(spec));
        until(|| host.record.lock().checkpoint_count > 0).await;
        run.abort();
        until(|| host.record.lock().freed_count == 1).await;
    }
}

#[tokio::test]
async fn spinning_guests_starve_nobody_on_one_thread() {
    let farm = Farm::on(Sandbox::new(SandboxConfig { threads: 1, max_guests: 16, ..config() }));
    let hosts: Vec<_> = (0..8).map(|_| farm.host()).collect();
    for host in &hosts {
        tokio::spawn(host.run(farm.spec("spin", NONE, &[]).await));
    }
    until(|| hosts.iter().all(|host| host.record.lock().checkpoint_count > 2)).await;
    assert_eq!(value::<u64>(farm.run("chain", (3,)).await), 3);
    // Its share of the thread is a ninth, and it is charged only for that.
    let (passed_ms, used_ms): (u64, u64) = value(farm.run("burn", (100,)).await);
    assert!(passed_ms > 2 * used_ms, "{passed_ms} {used_ms}");
}

#[tokio::test]
async fn more_runs_than_places_queue_and_all_finish() {
    let farm = Farm::on(Sandbox::new(SandboxConfig { threads: 4, max_guests: 2, ..config() }));
    let runs = (0..200u64).map(async |i| value::<u64>(farm.run("add", (i, 0)).await));
    assert_eq!(futures::future::join_all(runs).await, Vec::from_iter(0..200));
}
