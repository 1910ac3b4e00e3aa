//! When a leader gives up on a silent node, when on itself, and what its successor takes over.

use std::time::Duration;

use futures::future::join_all;
use kiln_net::testing::Endpoint;
use kiln_protocol::{
    GetRoster, Leaders, Liveness, RosterEntry,
    session::{Order, SUSPECT_AFTER},
};
use kiln_types::Incarnation;
use tokio::time::{Instant, sleep};

use crate::rig::{Rig, SHARD, Worker, info, spec};

const SECOND: Duration = Duration::from_secs(1);

/// How long the worker is silent before its leader gives up on it.
async fn time_to_suspicion(silence: impl Fn(&Rig)) -> Duration {
    let rig = Rig::start().await;
    let _worker = rig.worker().await;
    silence(&rig);
    let began = Instant::now();
    while rig.call(&GetRoster { shard: SHARD }).await.nodes[0].liveness == Liveness::Up {
        sleep(SECOND / 20).await;
    }
    began.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_node_out_of_reach_is_suspected_sooner_than_one_that_only_stalls() {
    assert!(time_to_suspicion(|rig| rig.worker.cut()).await < 2 * SECOND);
    assert!(time_to_suspicion(|rig| rig.worker.stall()).await >= SUSPECT_AFTER);
}

/// Whether a busy leader hands over within 3 s, if its node and then the others wake this late.
async fn hands_over(delays_ms: [u64; 3]) -> bool {
    let rig = Rig::with_followers(&["a", "b"]).await;
    let nodes = ["host", "a", "b"].into_iter().zip([&rig.host].into_iter().chain(&rig.followers));
    for ((name, node), delay_ms) in nodes.zip(delays_ms) {
        rig.wake_delays.lock().insert(node.address(), Duration::from_millis(delay_ms));
        let mut session = Worker::connect(info(name, node), node, rig.host.address(), &[]).await;
        session.attach().await;
        tokio::spawn(async move { session.stay_up(10 * SECOND).await });
    }
    rig.submit(1, "waits for a slot").await;
    sleep(3 * SECOND).await;
    let leader = rig.peer.watch(SHARD).borrow().unwrap().address;
    assert_ne!(leader, rig.followers[0].address(), "that one is no better off");
    leader != rig.host.address()
}

#[tokio::test(start_paused = true)]
async fn a_starved_leader_hands_over_only_to_a_replica_that_is_much_better_off() {
    assert!(hands_over([9, 9, 0]).await);
    assert!(!hands_over([40, 30, 20]).await);
    assert!(!hands_over([2, 2, 0]).await);
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_has_just_taken_over_hands_on_only_if_it_stays_starved() {
    let rig = Rig::with_followers(&["a", "b"]).await;
    let nodes = [("host", &rig.host), ("a", &rig.followers[0])];
    let [first, second] = nodes.map(|(_, node)| node.address());
    let starve = async |leader, other| {
        for (name, node) in nodes {
            let mut session = Worker::connect(info(name, node), node, leader, &[]).await;
            session.attach().await;
            tokio::spawn(async move { session.stay_up_until_closed().await });
        }
        rig.submit(1, "waits for a slot").await;
        rig.wake_delays.lock().extend([(leader, SECOND / 100), (other, Duration::ZERO)]);
    };
    let leader_after = async |time| {
        sleep(time).await;
        rig.peer.watch(SHARD).borrow().unwrap().address
    };
    // A real follower knows who led before it.
    rig.peer.announce(second, SHARD, rig.peer.watch(SHARD).borrow().unwrap());
    starve(first, second).await;
    assert_eq!(leader_after(2 * SECOND).await, second);
    starve(second, first).await;
    assert_eq!(leader_after(9 * SECOND).await, second);
    assert_eq!(leader_after(4 * SECOND).await, first);
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_loop_has_stopped_is_replaced_before_leases_end() {
    let rig = Rig::with_followers(&["a", "b"]).await;
    sleep(2 * SECOND).await;
    rig.stopped_leader.send_replace(Some(rig.host.address()));
    sleep(5 * SECOND).await;
    let leads = |(view, node): (&Leaders, &Endpoint)| {
        view.watch(SHARD).borrow().is_some_and(|it| it.address == node.address())
    };
    assert!(rig.follower_views.iter().zip(&rig.followers).any(leads));
}

#[tokio::test(start_paused = true)]
async fn a_starved_leader_of_two_thousand_nodes_hands_over_as_soon_as_one_of_three() {
    let rig = Rig::with_followers(&["a", "b"]).await;
    let (host, target) = (rig.host.address(), &rig.followers[0]);
    let names = Vec::from_iter((0..2_000).map(|number| format!("n{number}")));
    let others = Vec::from_iter(names.iter().map(|name| (name.as_str(), rig.new_node(name))));
    let others = others.iter().map(|(name, node)| (*name, node));
    let join = async |(name, node): (&str, &Endpoint)| {
        let mut session = Worker::connect(info(name, node), node, host, &[]).await;
        session.attach().await;
        tokio::spawn(async move { session.stay_up_until_closed().await });
    };
    join_all([("host", &rig.host), ("a", target)].into_iter().chain(others).map(join)).await;
    rig.submit(1, "waits for a slot").await;
    rig.wake_delays.lock().insert(host, SECOND / 100);
    sleep(2 * SECOND).await;
    assert_eq!(rig.peer.watch(SHARD).borrow().unwrap().address, target.address());
}

#[tokio::test(start_paused = true)]
async fn a_leadership_transfer_does_not_give_a_silent_node_its_time_afresh() {
    for starved_after_ms in (0..2_000).step_by(250) {
        let rig = Rig::with_followers(&["a", "b"]).await;
        let (host, target) = (rig.host.address(), &rig.followers[0]);
        for (name, node) in [("host", &rig.host), ("a", target)] {
            let mut session = Worker::connect(info(name, node), node, host, &[]).await;
            session.attach().await;
            tokio::spawn(async move { session.stay_up(10 * SECOND).await });
        }
        let _worker = rig.worker().await;
        rig.submit(1, "keeps the leader busy").await;
        rig.worker.stall();
        let began = Instant::now();
        sleep(Duration::from_millis(starved_after_ms)).await;
        rig.wake_delays.lock().extend([(host, SECOND / 100), (target.address(), Duration::ZERO)]);

        let is_up = |it: &RosterEntry| {
            it.info.node.address == rig.worker.address() && it.liveness == Liveness::Up
        };
        while rig.call(&GetRoster { shard: SHARD }).await.nodes.iter().any(is_up) {
            sleep(SECOND / 20).await;
        }
        assert!(began.elapsed() < 4 * SECOND, "{starved_after_ms} ms: {:?}", began.elapsed());
        sleep(3 * SECOND).await;
        assert_eq!(rig.peer.watch(SHARD).borrow().unwrap().address, target.address());
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_queues_every_waiting_task_of_a_job_too_large_for_one_step() {
    let rig = Rig::with_followers(&["a", "b"]).await;
    let mut worker = rig.worker().await;
    rig.submit(1, "root").await;
    let root = worker.next_start().await;
    worker.offer_slots(0);
    (0..4).for_each(|batch| worker.spawn_many(root, spec(&batch.to_string()), 10_000));
    worker.stay_up(SECOND).await;
    rig.host.cut();
    sleep(20 * SECOND).await;

    let seeds = rig.followers.iter().map(|follower| follower.address()).collect();
    let leaders = Leaders::new(rig.followers[0].network(), seeds, 1);
    // The root waits too, since its node has not found the new leader.
    assert_eq!(leaders.call(&GetRoster { shard: SHARD }).await.unwrap().waiting, 40_001);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_restarted_inherits_no_shard_until_it_has_stayed_up() {
    let rig = Rig::with_followers(&["a", "b"]).await;
    let (host, target) = (rig.host.address(), &rig.followers[0]);
    rig.wake_delays.lock().extend([(host, SECOND / 100), (target.address(), Duration::ZERO)]);
    let mut own = Worker::connect(info("host", &rig.host), &rig.host, host, &[]).await;
    own.attach().await;
    tokio::spawn(async move { own.stay_up(20 * SECOND).await });

    let mut info = info("a", target);
    Worker::connect(info.clone(), target, host, &[]).await.attach().await;
    info.node.incarnation = Incarnation(2);
    let mut restarted = Worker::connect(info, target, host, &[]).await;
    restarted.next(|order| matches!(order, Order::Challenge).then_some(())).await;
    restarted.say_hello();
    restarted.attach().await;
    tokio::spawn(async move { restarted.stay_up(20 * SECOND).await });

    rig.submit(1, "waits for a slot").await;
    let leader = || rig.peer.watch(SHARD).borrow().unwrap().address;
    sleep(9 * SECOND).await;
    assert_eq!(leader(), host);
    sleep(5 * SECOND).await;
    assert_eq!(leader(), target.address());
}
