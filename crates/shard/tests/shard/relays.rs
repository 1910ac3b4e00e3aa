//! A farm of hundreds of real workers, which reach their leader through relays.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use kiln_net::{
    NetError, Pipe, Precedence, Transport,
    testing::{Costs, Endpoint, Processor},
};
use kiln_protocol::{GetRoster, Leaders, Liveness, RosterView, Submit};
use kiln_types::JobId;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{
    reconnection::start_worker,
    rig::{Rig, SHARD, submit},
};

const NODES: usize = 500;
const SECOND: Duration = Duration::from_secs(1);

type Addresses = Arc<Mutex<BTreeSet<SocketAddr>>>;

/// Counts a node's connections to the replicas that follow at first.
struct Counted {
    endpoint: Endpoint,
    followers: Vec<SocketAddr>,
    count: Arc<AtomicUsize>,
    dead: Addresses,
}

#[async_trait::async_trait]
impl Transport for Counted {
    async fn connect(&self, to: SocketAddr) -> Result<Box<dyn Pipe>, NetError> {
        if self.dead.lock().contains(&self.endpoint.address()) {
            return std::future::pending().await;
        }
        let pipe = self.endpoint.connect(to).await?;
        self.count.fetch_add(self.followers.contains(&to).into(), Relaxed);
        Ok(pipe)
    }
}

struct Farm {
    rig: Rig,
    nodes: Vec<Endpoint>,
    /// Each node's own, and the one that the replicas share. They cost nothing until a test says so.
    processors: Vec<Processor>,
    replicas_processor: Processor,
    observer: Leaders,
    first_relays: Vec<SocketAddr>,
    dial_count: Arc<AtomicUsize>,
    dead: Addresses,
}

impl Farm {
    async fn start(node_count: usize) -> Self {
        Self::start_on(Vec::from_iter((0..node_count).map(|_| Processor::default()))).await
    }

    async fn start_on(processors: Vec<Processor>) -> Self {
        let (rig, replicas_processor) = (Rig::with_relays(&["a", "b"]).await, Processor::default());
        rig.followers.iter().chain([&rig.host]).for_each(|it| it.run_on(&replicas_processor));
        let followers = Vec::from_iter(rig.followers.iter().map(Endpoint::address));
        let (mut nodes, count) = (Vec::new(), Arc::<AtomicUsize>::default());
        let dead = Addresses::default();
        for (number, processor) in processors.iter().enumerate() {
            let (name, contacts) =
                (format!("n{number}"), [&[rig.host.address()][..], &followers].concat());
            let (endpoint, seed) =
                (rig.new_node(&name), (number as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15));
            endpoint.run_on(processor);
            let counted = Counted {
                endpoint: endpoint.clone(),
                followers: followers.clone(),
                count: count.clone(),
                dead: dead.clone(),
            };
            start_worker(&name, &endpoint, counted, contacts, seed);
            nodes.push(endpoint);
        }
        sleep(Duration::from_secs(8)).await;
        // Its calls take no processor's time.
        let network = rig.worker.network().with_precedence(Precedence::Replica);
        let observer = Leaders::new(network, [&[rig.host.address()][..], &followers].concat(), 1);
        let first_relays = rig.call(&GetRoster { shard: SHARD }).await.relays;
        count.store(0, Relaxed);
        Self {
            rig,
            nodes,
            processors,
            replicas_processor,
            observer,
            first_relays,
            dial_count: count,
            dead,
        }
    }

    async fn roster(&self) -> RosterView {
        self.observer.call(&GetRoster { shard: SHARD }).await.unwrap()
    }

    fn relays_processors(&self) -> impl Iterator<Item = &Processor> {
        let all = self.nodes.iter().zip(&self.processors);
        all.filter(|it| self.first_relays.contains(&it.0.address())).map(|it| it.1)
    }

    fn ordinary_node(&self) -> &Endpoint {
        self.nodes.iter().find(|it| !self.first_relays.contains(&it.address())).unwrap()
    }

    /// Gives each node a task that outlasts the test.
    async fn keep_busy(&self) {
        let job = |number: usize| Submit {
            job: JobId::from_key("ada", &number.to_string()),
            ..submit(0, "1000000")
        };
        let jobs = Vec::from_iter((0..self.nodes.len()).map(job));
        join_all(jobs.iter().map(|job| self.rig.call(job))).await;
        while self.roster().await.counters.attempts_started < jobs.len() as u64 {
            sleep(SECOND).await;
        }
    }

    /// Returns every node that is not up at some time within `span`, with when it was first seen so.
    async fn losses_within(&self, span: Duration) -> BTreeMap<SocketAddr, Duration> {
        let (began, mut losses) = (Instant::now(), BTreeMap::new());
        while began.elapsed() < span {
            for node in self.roster().await.nodes.iter().filter(|it| !it.is_up()) {
                losses.entry(node.info.node.address).or_insert(began.elapsed());
            }
            sleep(SECOND / 4).await;
        }
        losses
    }

    /// For ten seconds no node is lost but `gone`, and those are within `limit`. The rest have sessions by then.
    /// If the relays have changed, each node may be seen once without, since it moves once.
    async fn assert_only_lost(&self, gone: &[SocketAddr], limit: Duration) {
        let (began, relays) = (Instant::now(), &self.first_relays);
        let mut have_moved = BTreeSet::new();
        while began.elapsed() < Duration::from_secs(10) {
            let roster = self.roster().await;
            for node in roster.nodes {
                let mut is_moving =
                    || roster.relays != *relays && have_moved.insert(node.info.node.id);
                let (is_late, is_up) = (began.elapsed() > limit, node.liveness == Liveness::Up);
                let is_right = match gone.contains(&node.info.node.address) {
                    true => !is_up || !is_late,
                    false => is_up && (node.connected || !is_late || is_moving()),
                };
                assert!(is_right, "{node:?} after {:?}", began.elapsed());
            }
            sleep(Duration::from_millis(100)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_node_dials_a_new_leader_and_only_the_one_that_is_paused_is_lost() {
    let farm = Farm::start(NODES).await;
    let relays = farm.roster().await.relays;
    assert_eq!(relays.len(), NODES.div_ceil(128));
    let paused = farm.nodes.iter().find(|it| !relays.contains(&it.address())).unwrap();
    paused.stall();
    farm.rig.host.stop();
    sleep(Duration::from_millis(1)).await;
    farm.rig.host.cut();
    farm.assert_only_lost(&[paused.address()], Duration::from_secs(4)).await;
    assert_eq!(farm.dial_count.load(Relaxed), 0);
}

#[tokio::test(start_paused = true)]
async fn relays_that_fail_together_are_replaced_and_are_the_only_nodes_lost() {
    let farm = Farm::start(NODES).await;
    let gone = &farm.roster().await.relays[..3];
    let relays = farm.nodes.iter().filter(|it| gone.contains(&it.address()));
    relays.zip([Endpoint::cut, Endpoint::stall, Endpoint::stall]).for_each(|(it, harm)| harm(it));
    farm.assert_only_lost(gone, Duration::from_secs(4)).await;
    let relays = farm.roster().await.relays;
    assert!(relays.len() == NODES.div_ceil(128) && relays.iter().all(|it| !gone.contains(it)));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_killed_while_its_relays_are_paused_is_given_up_within_two_seconds() {
    let farm = Farm::start(260).await;
    let relays = farm.roster().await.relays;
    let (paused, others): (Vec<_>, Vec<_>) =
        farm.nodes.iter().partition(|it| relays.contains(&it.address()));
    paused.into_iter().for_each(Endpoint::stall);
    // Its worker still runs here, so it is kept from dialling.
    others[0].stop();
    farm.dead.lock().insert(others[0].address());
    sleep(Duration::from_secs(2)).await;
    let nodes = farm.roster().await.nodes;
    let killed = nodes.iter().find(|it| it.info.node.address == others[0].address()).unwrap();
    assert_eq!(killed.liveness, Liveness::Crashed);
}

/// Some relays fall 2 s behind in each direction, and a node is paused. Returns when that one is lost.
async fn lose_only_a_paused_node(is_busy: bool, late_relay_count: usize) -> Duration {
    let farm = Farm::start(NODES).await;
    if is_busy {
        farm.keep_busy().await;
    }
    let behind = Costs { backlog: 2 * SECOND, ..Costs::default() };
    farm.relays_processors().take(late_relay_count).for_each(|it| it.set_costs(behind));
    farm.ordinary_node().stall();
    let mut losses = farm.losses_within(15 * SECOND).await;
    losses.retain(|node, _| !farm.first_relays.contains(node));
    let paused = losses.remove(&farm.ordinary_node().address());
    assert_eq!(losses, BTreeMap::new());
    paused.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_falls_behind_loses_no_node_and_hides_no_paused_one() {
    assert!(lose_only_a_paused_node(true, 1).await < 5 * SECOND);
}

/// While most of a farm is silent, no call that fails is believed.
#[tokio::test(start_paused = true)]
async fn no_node_is_lost_though_every_relay_falls_behind_and_a_paused_one_is_found_later() {
    for is_busy in [false, true] {
        let took = lose_only_a_paused_node(is_busy, usize::MAX).await;
        assert!(took < 10 * SECOND, "{took:?}");
    }
}

/// The costs are about ten times the real ones, so this farm stands for one of thousands of nodes. They share
/// processors, as they do when a few machines stand in for many.
#[tokio::test(start_paused = true)]
async fn a_leaders_death_does_not_collapse_a_farm_that_is_short_of_processors() {
    let shared = Vec::from_iter((0..10).map(|_| Processor::default()));
    let farm = Farm::start_on(shared.iter().cycle().take(NODES).cloned().collect()).await;
    farm.keep_busy().await;
    let (handshake, packet) = (Duration::from_millis(8), Duration::from_micros(300));
    let costs = Costs { handshake, packet, byte: packet / 300, ..Costs::default() };
    shared.iter().for_each(|it| it.set_costs(costs));
    farm.replicas_processor.set_costs(Costs { packet: packet / 10, ..costs });
    sleep(2 * SECOND).await;
    farm.replicas_processor.take_counts();
    // Real followers get it in their own sessions.
    let bulletin = farm.rig.peer.bulletin(SHARD).unwrap();
    farm.rig.follower_views.iter().for_each(|it| it.post(bulletin.clone()));

    farm.rig.host.stop();
    sleep(Duration::from_millis(1)).await;
    farm.rig.host.cut();
    assert_eq!(farm.losses_within(20 * SECOND).await, BTreeMap::new());
    let (roster, (handshake_count, _)) =
        (farm.roster().await, farm.replicas_processor.take_counts());
    assert!(roster.nodes.iter().all(|it| it.connected));
    assert_eq!(roster.counters.attempts_fenced, 0);
    assert!(handshake_count < NODES, "the leader shook {handshake_count} hands");
}

#[tokio::test(start_paused = true)]
async fn idle_nodes_cost_their_leader_a_fraction_of_what_busy_ones_do_and_start_tasks_at_once() {
    let farm = Farm::start(NODES).await;
    let leaders_bytes = async || {
        farm.replicas_processor.take_counts();
        sleep(12 * SECOND).await;
        farm.replicas_processor.take_counts().1
    };
    let idle_bytes = leaders_bytes().await;
    for job in 1..20 {
        sleep(SECOND / 3).await;
        let began = Instant::now();
        farm.rig.finish(farm.rig.submit(job, "0").await).await;
        assert!(began.elapsed() < SECOND / 50, "it took {:?}", began.elapsed());
    }
    farm.keep_busy().await;
    let busy_bytes = leaders_bytes().await;
    assert!(idle_bytes < busy_bytes / 8, "{idle_bytes} bytes against {busy_bytes}");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_paused_while_it_rests_is_lost_as_soon_as_any_other() {
    let farm = Farm::start(260).await;
    farm.ordinary_node().stall();
    farm.assert_only_lost(&[farm.ordinary_node().address()], 4 * SECOND).await;
}

/// Three in four nodes answer a ping only after it has timed out. Their relays and the leader are prompt.
#[tokio::test(start_paused = true)]
async fn a_node_whose_peers_are_overloaded_is_not_quarantined() {
    let farm = Farm::start(260).await;
    let all = farm.nodes.iter().zip(&farm.processors).enumerate();
    let slow =
        all.filter(|(number, it)| number % 4 > 0 && !farm.first_relays.contains(&it.0.address()));
    let behind = Costs { backlog: SECOND, ..Costs::default() };
    slow.for_each(|(_, it)| it.1.set_costs(behind));
    for _ in 0..20 {
        sleep(SECOND).await;
        assert_eq!(farm.roster().await.nodes.iter().filter(|it| it.quarantined).count(), 0);
    }
}
