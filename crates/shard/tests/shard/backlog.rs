//! A leader that is behind is not taken for a dead one, and does not blame its nodes.

use std::{
    net::SocketAddr,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use kiln_net::{Backlog, NetError, Network, Pipe, Router, Transport, testing::Endpoint};
use kiln_protocol::{GetRoster, Join, LeaderRef, Leaders, Liveness, RosterEntry};
use tokio::{
    io::{copy_bidirectional, duplex},
    sync::watch,
    time::{Instant, sleep, timeout},
};

use crate::{
    reconnection::start_worker,
    rig::{Rig, SHARD, Worker, info},
};

const SECOND: Duration = Duration::from_secs(1);

async fn roster(leaders: &Leaders) -> Vec<RosterEntry> {
    leaders.call(&GetRoster { shard: SHARD }).await.unwrap().nodes
}

/// Waits for `count` real workers to have sessions, and checks that none is lost meanwhile.
async fn until_connected(leaders: &Leaders, count: usize) {
    let began = Instant::now();
    loop {
        let mut nodes = roster(leaders).await;
        nodes.retain(|it| it.info.name.starts_with('n'));
        assert!(nodes.iter().all(|it| it.liveness == Liveness::Up), "after {:?}", began.elapsed());
        if nodes.iter().filter(|it| it.connected).count() == count {
            return;
        }
        assert!(began.elapsed() < 100 * SECOND);
        sleep(SECOND / 4).await;
    }
}

/// One replica's port, which takes a while over each handshake, and says so to those that wait.
#[derive(Default)]
struct Port {
    handshake: Duration,
    line: tokio::sync::Mutex<()>,
    backlogs: Vec<Backlog>,
    dial_count: AtomicUsize,
    /// While this is set, its connections move no bytes.
    is_paused: watch::Sender<bool>,
}

/// A node's way to others. All of `replicas` share one port, since only the leader's is busy.
struct Dialler {
    endpoint: Endpoint,
    replicas: Vec<SocketAddr>,
    port: Arc<Port>,
}

#[async_trait::async_trait]
impl Transport for Dialler {
    async fn connect(&self, to: SocketAddr) -> Result<Box<dyn Pipe>, NetError> {
        if !self.replicas.contains(&to) {
            return self.endpoint.connect(to).await;
        }
        self.port.dial_count.fetch_add(1, Relaxed);
        let _waiting = Vec::from_iter(self.port.backlogs.iter().map(|it| it.handshakes.enter()));
        let _turn = self.port.line.lock().await;
        sleep(self.port.handshake).await;
        let ((near, mut relay), mut far) = (duplex(4096), self.endpoint.connect(to).await?);
        let mut is_paused = self.port.is_paused.subscribe();
        tokio::spawn(async move {
            let mut copy = pin!(copy_bidirectional(&mut relay, &mut far));
            while is_paused.wait_for(|it| !it).await.is_ok() {
                tokio::select! {
                    biased;
                    _ = is_paused.changed() => {}
                    _ = &mut copy => return,
                }
            }
        });
        Ok(Box::new(near))
    }

    fn is_busy(&self, node: SocketAddr) -> bool {
        self.replicas.contains(&node) && self.port.line.try_lock().is_err()
    }
}

/// Starts real workers, whose connections to `replicas` go through the port that is returned. Their
/// only contact is another node.
fn start_workers(
    rig: &Rig,
    count: usize,
    replicas: &[&Endpoint],
    handshake: Duration,
) -> Arc<Port> {
    let contact = rig.new_node("contact");
    let (informed, mut router) = (Leaders::new(contact.network(), Vec::new(), 1), Router::new());
    informed.learn(SHARD, rig.peer.watch(SHARD).borrow().unwrap());
    informed.serve(&mut router);
    contact.serve(router);
    let port =
        Arc::new(Port { handshake, backlogs: rig.follower_backlogs.clone(), ..Port::default() });
    for number in 0..count {
        let (name, replicas) =
            (format!("n{number}"), replicas.iter().map(|it| it.address()).collect());
        let endpoint = rig.new_node(&name);
        let dialler = Dialler { endpoint: endpoint.clone(), replicas, port: port.clone() };
        let seed = (number as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        start_worker(&name, &endpoint, dialler, vec![contact.address()], seed);
    }
    port
}

#[tokio::test(start_paused = true)]
async fn nodes_that_wait_far_longer_than_a_lease_for_a_new_leader_dial_once_and_none_is_lost() {
    const NODES: usize = 500;
    let rig = Rig::with_followers(&["a", "b"]).await;
    let followers = Vec::from_iter(&rig.followers);
    let port = start_workers(&rig, NODES, &followers, Duration::from_millis(15));
    until_connected(&rig.peer, NODES).await;

    rig.host.stop();
    sleep(Duration::from_millis(1)).await;
    rig.host.cut();
    let followers = followers.iter().map(|it| it.address()).collect();
    until_connected(&Leaders::new(rig.worker.network(), followers, 1), NODES).await;
    // Besides its session's two connections, a node may have asked the leader who leads.
    assert!(port.dial_count.load(Relaxed) <= 3 * NODES, "{:?}", port.dial_count);
}

#[tokio::test(start_paused = true)]
async fn the_nodes_of_a_large_cluster_keep_their_sessions_with_a_leader_that_is_seconds_late() {
    const NODES: usize = 2000;
    let rig = Rig::start().await;
    let port = start_workers(&rig, NODES, &[&rig.host], Duration::ZERO);
    until_connected(&rig.peer, NODES).await;
    sleep(2 * SECOND).await;

    let (before, unread) =
        (port.dial_count.load(Relaxed), rig.peer.network().backlog().reads.enter());
    port.is_paused.send_replace(true);
    sleep(Duration::from_millis(3_400)).await;
    port.is_paused.send_replace(false);
    sleep(SECOND / 2).await;
    drop(unread);
    sleep(5 * SECOND).await;
    until_connected(&rig.peer, NODES).await;
    // A node that has not heard from its leader for long may ask it who leads.
    assert!(port.dial_count.load(Relaxed) - before < NODES / 2, "{before} {:?}", port.dial_count);
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_lapses_and_leads_again_needs_no_new_connection_for_a_session() {
    let rig = Rig::with_followers(&["a", "b"]).await;
    let port = start_workers(&rig, 1, &[&rig.host], Duration::ZERO);
    until_connected(&rig.peer, 1).await;
    let (term, host) = (rig.term(), rig.host.address());
    for name in ["first", "second"] {
        rig.followers.iter().for_each(Endpoint::cut);
        // This leaves the host with the longest log, so no other replica can be elected.
        let _joining =
            Worker::connect(info(name, &rig.worker), &rig.worker.renamed(name), host, &[]).await;
        sleep(10 * SECOND).await;
        rig.followers[0].heal();
        until_connected(&rig.peer, 1).await;
        sleep(10 * SECOND).await;
        until_connected(&rig.peer, 1).await;
    }
    let leader = rig.peer.watch(SHARD).borrow().unwrap();
    assert!(leader.term > term && leader.address == host);
    // The third is for asking who leads.
    assert_eq!(port.dial_count.load(Relaxed), 3);
}

#[tokio::test(start_paused = true)]
async fn a_node_is_not_silent_until_the_leader_has_served_all_that_came_before_its_deadline() {
    for has_session in [true, false] {
        let rig = Rig::start().await;
        let worker = rig.worker().await;
        let backlog = rig.peer.network().backlog();
        let waiting = if has_session { backlog.reads.enter() } else { backlog.handshakes.enter() };
        let _worker = has_session.then_some(worker);
        sleep(10 * SECOND).await;
        assert_eq!(roster(&rig.peer).await[0].liveness, Liveness::Up);
        drop(waiting);
        sleep(2 * SECOND).await;
        assert_eq!(roster(&rig.peer).await[0].liveness, Liveness::Silent);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_returns_unchanged_is_welcomed_without_a_write() {
    let rig = Rig::start().await;
    let mut info = info("worker", &rig.worker);
    let _first = rig.worker().await;
    rig.disk.set_sync_time(2 * SECOND);
    for is_changed in [false, true] {
        info.slots += u32::from(is_changed);
        let mut session = Worker::connect(info.clone(), &rig.worker, rig.host.address(), &[]).await;
        assert_eq!(timeout(SECOND, session.attach()).await.is_err(), is_changed);
    }
}

#[tokio::test(start_paused = true)]
async fn a_join_outlasts_a_leader_that_is_busy_and_not_one_that_is_cut_off() {
    let rig = Rig::start().await;
    let _worker = rig.worker().await;
    let task = rig.submit(1, "waits for a slot").await;
    let leader: LeaderRef = rig.peer.watch(SHARD).borrow().unwrap();
    let (endpoint, replicas) = (rig.new_node("client"), vec![leader.address]);
    let port = Arc::new(Port { handshake: 100 * SECOND, ..Port::default() });
    let network = Network::new(Arc::new(Dialler { endpoint, replicas, port }));
    let client = Leaders::new(network, Vec::new(), 1);
    client.learn(SHARD, leader);
    client.call(&Join { task }).await.unwrap();

    let client = Leaders::new(rig.worker.network(), Vec::new(), 1);
    client.learn(SHARD, leader);
    rig.host.cut();
    assert!(timeout(100 * SECOND, client.call(&Join { task })).await.unwrap().is_err());
}
