//! What keeps thousands of nodes from all connecting to a leader at once.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use kiln_net::{NetError, Network, Pipe, Router, Transport, testing::Endpoint};
use kiln_protocol::{GetRoster, LeaderRef, Leaders, Liveness};
use kiln_types::{ShardId, Stopped};
use kiln_worker::{Attempt, Runner};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    node::{PausedClock, success},
    rig::{Rig, SHARD, Worker, info},
};

const NODES: usize = 1000;
const HANDSHAKE: Duration = Duration::from_millis(400);

/// The nodes that are reconnecting.
#[derive(Default)]
struct Arrivals {
    under_way: usize,
    most_at_once: usize,
    done: usize,
}

/// It never searches, so it learns of the second leader only by an announcement.
async fn node(name: String, endpoint: Endpoint, first: LeaderRef, arrivals: Arc<Mutex<Arrivals>>) {
    let (leaders, mut router) = (Leaders::new(endpoint.network(), Vec::new(), 1), Router::new());
    leaders.serve(&mut router);
    endpoint.serve(router);
    leaders.learn(SHARD, first);
    let mut known = leaders.watch(SHARD);
    let mut session = Worker::connect(info(&name, &endpoint), &endpoint, first.address, &[]).await;
    session.attach().await;
    known.changed().await.unwrap();

    let second = known.borrow().unwrap();
    {
        let mut arrivals = arrivals.lock();
        arrivals.under_way += 1;
        arrivals.most_at_once = arrivals.most_at_once.max(arrivals.under_way);
    }
    sleep(HANDSHAKE).await;
    session = Worker::connect(info(&name, &endpoint), &endpoint, second.address, &[]).await;
    session.attach().await;
    arrivals.lock().under_way -= 1;
    arrivals.lock().done += 1;
    session.stay_up(Duration::from_secs(60)).await;
}

#[tokio::test(start_paused = true)]
async fn nodes_reconnect_a_few_at_a_time_and_none_is_lost_while_it_waits_for_its_turn() {
    let rig = Rig::with_followers(&["a", "b"]).await;
    let (first, arrivals) = (rig.peer.watch(SHARD).borrow().unwrap(), Arc::<Mutex<_>>::default());
    for name in (0..NODES).map(|number| format!("n{number}")) {
        tokio::spawn(node(name.clone(), rig.new_node(&name), first, arrivals.clone()));
    }
    while rig.call(&GetRoster { shard: SHARD }).await.nodes.len() < NODES {
        sleep(Duration::from_millis(50)).await;
    }
    let followers = Vec::from_iter(rig.followers.iter().map(Endpoint::address));
    let observer = Leaders::new(rig.worker.network(), followers, 1);

    rig.host.cut();
    let began = Instant::now();
    while arrivals.lock().done < NODES {
        let nodes = observer.call(&GetRoster { shard: SHARD }).await.unwrap().nodes;
        assert_eq!(nodes.iter().filter(|node| node.liveness != Liveness::Up).count(), 0);
        assert!(began.elapsed() < Duration::from_secs(8), "leases have run out");
        sleep(Duration::from_millis(100)).await;
    }
    assert!(arrivals.lock().most_at_once < NODES / 4);
}

/// A node's way to others. Each of `busy` takes one connection at a time, and slowly.
struct Congested {
    endpoint: Endpoint,
    busy: Arc<[(SocketAddr, tokio::sync::Mutex<()>)]>,
}

#[async_trait::async_trait]
impl Transport for Congested {
    async fn connect(&self, to: SocketAddr) -> Result<Box<dyn Pipe>, NetError> {
        if let Some((_, queue)) = self.busy.iter().find(|(address, _)| *address == to) {
            let _turn = queue.lock().await;
            sleep(Duration::from_millis(5)).await;
        }
        self.endpoint.connect(to).await
    }

    async fn probe_machine(&self, to: SocketAddr) {
        self.endpoint.probe_machine(to).await;
    }
}

/// Starts a real worker at `endpoint`, which dials through `transport`.
pub fn start_worker(
    name: &str,
    endpoint: &Endpoint,
    transport: impl Transport,
    contacts: Vec<SocketAddr>,
    seed: u64,
) {
    let (network, mut router) = (Network::new(Arc::new(transport)), Router::new());
    let leaders = Leaders::new(network, contacts, 1)
        .with_backoff(seed)
        .with_address(endpoint.address())
        .with_relays(endpoint.prover(), u32::MAX, seed);
    leaders.serve(&mut router);
    endpoint.serve(router);
    let (info, clock) = (info(name, endpoint), Box::new(PausedClock(Instant::now())));
    let config = kiln_worker::WorkerConfig {
        info,
        max_waiting_guests: 1,
        clock,
        retention: Default::default(),
        settings: Default::default(),
    };
    kiln_worker::Worker::new(config, leaders).start(Arc::new(Sleepers));
}

/// A task sleeps for as many milliseconds as its entrypoint says.
struct Sleepers;

impl Runner for Sleepers {
    fn run(&self, attempt: Attempt) {
        tokio::spawn(async move {
            attempt.start().await?;
            let length = Duration::from_millis(attempt.spec().entrypoint.parse().unwrap());
            attempt.unless_stopped(attempt.sleep(length)).await??;
            attempt.done_computing();
            attempt.finish(success(0).into());
            Ok::<_, Stopped>(())
        });
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_too_busy_to_accept_its_nodes_loses_only_the_one_that_is_paused() {
    let node_count = kiln_protocol::RELAY_ABOVE_NODES as usize;
    lose_a_busy_leader(Rig::with_relays(&["a", "b"]).await, node_count, Duration::ZERO).await;
}

#[tokio::test(start_paused = true)]
async fn a_busy_leader_whose_nodes_use_relays_loses_only_the_one_that_is_paused() {
    lose_a_busy_leader(Rig::with_relays(&["a", "b"]).await, 500, Duration::from_secs(5)).await;
}

/// This shows an open bug, which `docs/known-issues.md` describes.
#[tokio::test(start_paused = true)]
#[should_panic = "[] after 4"]
async fn a_busy_leader_whose_nodes_have_yet_to_use_relays_finds_the_paused_one_in_time() {
    lose_a_busy_leader(Rig::with_relays(&["a", "b"]).await, 500, Duration::ZERO).await;
}

/// The leader dies, and a node is paused, `delay` after all have joined.
async fn lose_a_busy_leader(rig: Rig, node_count: usize, delay: Duration) {
    let followers = Vec::from_iter(rig.followers.iter().map(Endpoint::address));
    let busy = Arc::<[_]>::from_iter(followers.iter().map(|&it| (it, Default::default())));
    let endpoints =
        Vec::from_iter((0..node_count).map(|number| rig.new_node(&format!("n{number}"))));
    for (number, endpoint) in endpoints.iter().cloned().enumerate() {
        let contacts = [&[rig.host.address()][..], &followers].concat();
        let seed = (number as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let congested = Congested { endpoint: endpoint.clone(), busy: busy.clone() };
        start_worker(&format!("n{number}"), &endpoint, congested, contacts, seed);
    }
    while rig.call(&GetRoster { shard: SHARD }).await.nodes.len() < node_count {
        sleep(Duration::from_millis(50)).await;
    }
    sleep(delay).await;
    let observer = Leaders::new(rig.worker.network(), followers, 1);

    endpoints[0].stall();
    rig.host.stop();
    sleep(Duration::from_millis(1)).await;
    rig.host.cut();
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(10) {
        let nodes = observer.call(&GetRoster { shard: SHARD }).await.unwrap().nodes;
        let lost = nodes.iter().filter(|node| node.liveness != Liveness::Up);
        let lost = Vec::from_iter(lost.map(|node| node.info.name.as_str()));
        let may_be_awaited = lost.is_empty() && began.elapsed() < Duration::from_secs(4);
        assert!(lost == ["n0"] || may_be_awaited, "{lost:?} after {:?}", began.elapsed());
        sleep(Duration::from_millis(250)).await;
    }
}

/// The most searches that a node of a large cluster needs, which asks one contact at a time. One of
/// its two contacts led every shard and has met `fault`. The other knows who leads now.
async fn searches_past_a_dead_leader(fault: fn(&Endpoint)) -> usize {
    const SHARDS: u16 = 8;
    let rig = Rig::start().await;
    let (dead, live) = (rig.new_node("dead"), rig.new_node("live"));
    fault(&dead);
    let (informed, mut router) = (Leaders::new(live.network(), vec![], SHARDS), Router::new());
    let identity = kiln_types::ShardIdentity { shard_count: SHARDS, origin: 0 };
    informed.learn(SHARD, LeaderRef { identity, term: 2, address: live.address() });
    informed.serve(&mut router);
    live.serve(router);

    let mut most = 0;
    // The seed picks the first contact.
    for seed in 0..u64::from(SHARDS) {
        let contacts = vec![live.address(), dead.address()];
        let node = Leaders::new(rig.worker.network(), contacts, SHARDS).with_backoff(seed);
        node.set_roster_size(1000);
        let replaced = LeaderRef { identity, term: 1, address: dead.address() };
        ShardId::all(SHARDS).for_each(|shard| node.learn(shard, replaced));
        let (mut known, mut searches) = (node.watch(SHARD), 0);
        while *known.borrow() == Some(replaced) {
            node.wait_before_retry(&mut known).await;
            searches += 1;
        }
        most = most.max(searches);
    }
    most
}

#[tokio::test(start_paused = true)]
async fn a_silent_leader_of_many_shards_costs_only_one_search() {
    assert_eq!(searches_past_a_dead_leader(Endpoint::cut).await, 2);
}

#[tokio::test(start_paused = true)]
async fn a_contact_that_refuses_connections_costs_no_search() {
    assert_eq!(searches_past_a_dead_leader(Endpoint::stop).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_contact_that_has_forgotten_the_leader_is_reminded_while_a_node_is_away() {
    let rig = Rig::start().await;
    drop(rig.worker().await);
    sleep(Duration::from_secs(10)).await;

    // The rig's one contact is the leader's own address, which now answers as a new process would.
    let (forgetful, mut router) = (Leaders::new(rig.host.network(), Vec::new(), 1), Router::new());
    forgetful.serve(&mut router);
    rig.host.stop();
    rig.host.serve(router);
    let mut known = forgetful.watch(SHARD);
    timeout(Duration::from_secs(15), known.changed()).await.unwrap().unwrap();
}
