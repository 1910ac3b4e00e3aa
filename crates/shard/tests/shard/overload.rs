//! A shard that is offered more jobs than it can finish, or whose leader has fallen behind.

use std::{cell::Cell, time::Duration};

use futures::{FutureExt, future::join_all};
use kiln_protocol::{
    Cancel, GetRoster, JOIN_POLL, Join, JoinReply, Submit, SubmitError,
    session::{RENEW_EVERY, RUN_LEASE, SUSPECT_AFTER},
    watch::Rerun,
};
use kiln_types::JobId;
use tokio::time::{Instant, sleep};

use crate::{
    node::{Guest, Node, join, payload, spawn, success},
    rig::{Rig, SHARD, submit},
};

const FLOOD_JOBS: usize = 4_000;

fn job_of(user: &str, number: usize) -> Submit {
    Submit {
        job: JobId::from_key(user, &number.to_string()),
        user: Some(user.into()),
        ..submit(0, "root")
    }
}

/// Submits them all at once, and returns those that were accepted and those that were turned away.
async fn flood(rig: &Rig, user: &str) -> (Vec<Submit>, Vec<Submit>) {
    let jobs = Vec::from_iter((0..FLOOD_JOBS).map(|number| job_of(user, number)));
    let verdicts = join_all(jobs.iter().map(|job| rig.peer.call(job))).await;
    let (mut accepted, mut refused) = (Vec::new(), Vec::new());
    for (job, verdict) in jobs.into_iter().zip(verdicts) {
        match verdict.unwrap() {
            Ok(_) => accepted.push(job),
            Err(SubmitError::Overloaded) => refused.push(job),
            Err(other) => panic!("{other}"),
        }
    }
    (accepted, refused)
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_submits_is_turned_away_until_jobs_end_and_leaves_no_trace() {
    let rig = Rig::start().await;
    let (_worker, term) = (rig.worker().await, rig.term());
    let (accepted, refused) = flood(&rig, "bob").await;
    assert!((1_400..2_000).contains(&accepted.len()), "{} were accepted", accepted.len());
    let join = |job: &Submit| Join { task: job.job.root() };
    for job in &refused {
        assert!(matches!(rig.peer.call(&join(job)).await, Ok(JoinReply::Unknown)));
    }

    let (again, _) = flood(&rig, "bob").await;
    assert!(accepted.iter().all(|job| again.iter().any(|it| it.job == job.job)));
    let cancels = Vec::from_iter(again.iter().map(|job| Cancel { task: job.job.root() }));
    join_all(cancels.iter().map(|cancel| rig.peer.call(cancel))).await;
    assert!(flood(&rig, "eve").await.0.len() >= 1_400);
    assert_eq!(rig.term(), term);
}

#[tokio::test(start_paused = true)]
async fn one_users_flood_does_not_keep_another_out() {
    let rig = Rig::start().await;
    let _worker = rig.worker().await;
    let modest = async {
        sleep(Duration::from_secs(1)).await;
        let began = Instant::now();
        rig.submit(1, "root").await;
        began.elapsed()
    };
    let ((_, refused), took) = tokio::join!(flood(&rig, "bob"), modest);
    assert!(!refused.is_empty() && took < Duration::from_millis(100), "it took {took:?}");
}

#[tokio::test(start_paused = true)]
async fn reruns_wait_their_turn_as_submits_do() {
    let rig = Rig::start().await;
    let _worker = rig.worker().await;
    let task = rig.submit(1, "root").await;
    let rerun = |number: usize| Rerun { task, job: JobId::from_key("ada", &number.to_string()) };
    let reruns = Vec::from_iter((0..FLOOD_JOBS).map(rerun));
    let verdicts = join_all(reruns.iter().map(|rerun| rig.peer.call(rerun))).await;
    let accepted = verdicts.into_iter().filter(|it| matches!(it, Ok(Ok(Ok(_))))).count();
    assert!((1_400..2_000).contains(&accepted), "{accepted} were accepted");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_waits_for_a_slow_leaders_welcome_keeps_its_attempts() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    rig.submit(1, "root").await;
    let attempt = worker.next_start().await;

    rig.disk.set_sync_time(SUSPECT_AFTER + Duration::from_secs(1));
    let mut worker = rig.hello(&[attempt]).await;
    worker.attach().await;
    rig.disk.set_sync_time(Duration::ZERO);
    assert!(worker.stay_up(2 * SUSPECT_AFTER).await.is_empty());
    let roster = rig.call(&GetRoster { shard: SHARD }).await;
    assert_eq!((roster.counters.attempts_fenced, roster.nodes[0].running), (0, 1));

    sleep(SUSPECT_AFTER).await;
    let roster = rig.call(&GetRoster { shard: SHARD }).await;
    assert_eq!(roster.nodes[0].running, 0, "its real silence is still noticed in time");
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_seconds_behind_grants_leases_promptly() {
    let rig = Rig::with_followers(&["second", "third"]).await;
    let mut worker = rig.worker().await;
    *rig.lateness.lock() = Duration::from_millis(2_500);
    for _ in 0..40 {
        let asked = Instant::now();
        assert!(worker.is_granted().await);
        assert!(asked.elapsed() < RENEW_EVERY / 2, "it took {:?}", asked.elapsed());
        sleep(RENEW_EVERY).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_seconds_behind_runs_a_long_task_once() {
    let rig = Rig::start().await;
    let long: Guest =
        |attempt| attempt.sleep(4 * RUN_LEASE).map(|it| it.map(|()| success(0))).boxed();
    let node = Node::start(&rig, long).await;
    *rig.lateness.lock() = Duration::from_millis(2_500);
    rig.finish(rig.submit(1, "long").await).await;
    let roster = rig.call(&GetRoster { shard: SHARD }).await;
    assert_eq!((node.runs("long").len(), roster.counters.attempts_started), (1, 1));
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_loop_hangs_keeps_no_lease_alive() {
    let rig = Rig::start().await;
    let (mut worker, hung) = (rig.worker().await, Instant::now());
    *rig.lateness.lock() = 10 * RUN_LEASE;
    while worker.is_granted().await {
        assert!(hung.elapsed() < SUSPECT_AFTER + RENEW_EVERY, "it still grants");
        sleep(RENEW_EVERY).await;
    }
}

/// The node ends 200 jobs a second, so a queue of a thousand would take it five seconds.
#[tokio::test(start_paused = true)]
async fn small_jobs_that_are_admitted_under_lasting_overload_wait_behind_few_others() {
    let rig = Rig::start().await;
    let node = Node::with_slots(
        &rig,
        |attempt| {
            attempt.sleep(Duration::from_millis(50)).map(|it| it.map(|()| success(0))).boxed()
        },
        10,
    );
    let _node = node.await;
    let run = async |number: usize| {
        let arrival = Duration::from_millis(2 * number as u64);
        sleep(arrival).await;
        let job = rig.peer.call(&job_of("bob", number)).await.unwrap().ok()?;
        let accepted = Instant::now();
        rig.finish(job.root()).await;
        Some(accepted.elapsed())
    };
    let times = Vec::from_iter(join_all((0..FLOOD_JOBS).map(run)).await.into_iter().flatten());
    assert!((2_000..FLOOD_JOBS).contains(&times.len()), "{} were accepted", times.len());
    let longest = times.into_iter().max().unwrap();
    assert!(longest < Duration::from_secs(2), "one took {longest:?}");
}

/// The node ends 20 jobs a second. A thousand come at once, and a hundred users then always have another.
#[tokio::test(start_paused = true)]
async fn a_backlog_of_short_jobs_shrinks_under_a_flood_and_a_new_submit_passes_stale_ones() {
    let rig = Rig::start().await;
    let sleeper: Guest = |attempt| {
        attempt.sleep(Duration::from_millis(500)).map(|it| it.map(|()| success(0))).boxed()
    };
    let _node = Node::with_slots(&rig, sleeper, 10).await;
    let accepted_counts = [(); 100].map(|()| Cell::new(0));
    let submit_for_ever = async |user: usize| {
        for number in 0.. {
            let submit = Submit { waited: 10 * JOIN_POLL, ..job_of(&format!("u{user}"), number) };
            while rig.peer.call(&submit).await.unwrap().is_err() {}
            accepted_counts[user].set(number + 1);
        }
    };
    let time_new_jobs = async {
        sleep(Duration::from_secs(80)).await;
        for number in 0..5 {
            let began = Instant::now();
            let job = rig.peer.call(&job_of("u0", 1_000 + number)).await.unwrap().unwrap();
            rig.finish(job.root()).await;
            assert!(began.elapsed() < Duration::from_secs(3), "it took {:?}", began.elapsed());
        }
    };
    tokio::select! {
        biased;
        _ = join_all((0..100).map(submit_for_ever)) => unreachable!(),
        () = time_new_jobs => {}
    }
    let accepted_counts = accepted_counts.map(Cell::into_inner);
    assert!(accepted_counts.iter().sum::<usize>() > 1_600, "the slots were not kept busy");
    assert!(accepted_counts.iter().all(|&count| count > 12), "{accepted_counts:?}");
}

/// The longest that a small job takes while another user's tasks spawn without end on this many nodes. The
/// log's disk writes 10 MB a second.
async fn small_job_beside_a_flood_from(node_count: usize) -> Duration {
    let guest: Guest = |attempt| {
        async move {
            match attempt.spec().entrypoint.as_str() {
                "flood" => _ = spawn(attempt, "leaf", payload(1_500), 100_000).await?,
                "small" => {
                    spawn(attempt, "leaf", payload(0), 1).await?;
                    join(attempt, 1).await?;
                }
                _ => {}
            }
            Ok(success(0))
        }
        .boxed()
    };
    let (rig, mut nodes) = (Rig::start().await, Vec::new());
    rig.disk.set_time_per_kib(Duration::from_micros(100));
    for number in 0..node_count {
        nodes.push(Node::named(&format!("n{number}"), &rig, guest, 4).await);
    }
    let floods = (0..2 * node_count).map(|job| rig.submit_as("mallory", 10 + job as u8, "flood"));
    join_all(floods).await;
    sleep(Duration::from_secs(2)).await;
    let mut longest = Duration::ZERO;
    for job in 1..=8 {
        let began = Instant::now();
        rig.finish(rig.submit(job, "small").await).await;
        longest = longest.max(began.elapsed());
    }
    longest
}

#[test]
fn a_flood_of_the_log_holds_up_no_small_job_for_five_seconds_however_large_the_farm() {
    let [few, many] = [2, 40].map(|node_count| {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_time().start_paused(true).build().unwrap();
        runtime.block_on(small_job_beside_a_flood_from(node_count))
    });
    assert!(few < Duration::from_secs(5), "it took {few:?}");
    assert!(many < Duration::from_secs(5), "it took {many:?} on the larger farm, and {few:?}");
}

/// These clients keep 6 MB waiting for the log, and no node's window holds them back.
#[tokio::test(start_paused = true)]
async fn a_backlog_of_submits_does_not_shrink_a_wide_parents_window() {
    let guest: Guest = |attempt| {
        async move {
            if attempt.spec().entrypoint == "wide" {
                spawn(attempt, "leaf", payload(0), 300).await?;
                join(attempt, 300).await?;
            }
            Ok(success(0))
        }
        .boxed()
    };
    let rig = Rig::start().await;
    rig.disk.set_time_per_kib(Duration::from_micros(100));
    let _node = Node::with_slots(&rig, guest, 512).await;
    let submit_for_ever = async |client: usize| {
        for number in (client..).step_by(96) {
            let job = job_of(&format!("user{}", client % 8), number);
            _ = rig.peer.call(&Submit { args: payload(60_000), ..job }).await;
            sleep(Duration::from_millis(1)).await;
        }
    };
    let time_the_parent = async {
        sleep(Duration::from_secs(5)).await;
        let began = Instant::now();
        assert_eq!(rig.finish(rig.submit(1, "wide").await).await.outcome, success(0));
        began.elapsed()
    };
    tokio::select! {
        biased;
        _ = join_all((0..96).map(submit_for_ever)) => unreachable!(),
        took = time_the_parent => assert!(took < Duration::from_secs(8), "it took {took:?}"),
    }
}

/// A hundred users' jobs take turns at the slots, so tasks keep ending and for minutes no job does.
#[tokio::test(start_paused = true)]
async fn a_flood_of_jobs_that_share_the_slots_stops_growing_and_keeps_no_other_user_out() {
    let guest: Guest = |attempt| {
        async move {
            if attempt.spec().entrypoint == "root" {
                spawn(attempt, "leaf", payload(0), 20).await?;
                join(attempt, 20).await?;
            }
            attempt.sleep(Duration::from_millis(500)).await.map(|()| success(0))
        }
        .boxed()
    };
    let rig = Rig::start().await;
    let _node = Node::with_slots(&rig, guest, 10).await;
    let accepted_count = Cell::new(0);
    let submit_for_ever = async |user: usize| {
        for number in 0.. {
            let job = job_of(&format!("u{user}"), number);
            while rig.peer.call(&job).await.unwrap().is_err() {}
            accepted_count.set(accepted_count.get() + 1);
        }
    };
    let watch = async {
        sleep(Duration::from_secs(5)).await;
        let early_count = accepted_count.get();
        sleep(Duration::from_secs(10)).await;
        assert!(
            accepted_count.get() < early_count + 50,
            "{early_count}, and then {accepted_count:?}"
        );
        let began = Instant::now();
        rig.submit(1, "leaf").await;
        assert!(began.elapsed() < Duration::from_millis(100), "it took {:?}", began.elapsed());
    };
    tokio::select! {
        biased;
        _ = join_all((0..100).map(submit_for_ever)) => unreachable!(),
        () = watch => {}
    }
}
