//! A farm of hundreds of real workers, which reach their leader through relays.

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use kiln_net::{NetError, Pipe, Transport, testing::Endpoint};
use kiln_protocol::{GetRoster, Leaders, Liveness, RosterView};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{
    reconnection::start_worker,
    rig::{Rig, SHARD},
};

const NODES: usize = 500;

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
    observer: Leaders,
    first_relays: Vec<SocketAddr>,
    dial_count: Arc<AtomicUsize>,
    dead: Addresses,
}

impl Farm {
    async fn start(node_count: usize) -> Self {
        let rig = Rig::with_relays(&["a", "b"]).await;
        let followers = Vec::from_iter(rig.followers.iter().map(Endpoint::address));
        let (mut nodes, count) = (Vec::new(), Arc::<AtomicUsize>::default());
        let dead = Addresses::default();
        for number in 0..node_count {
            let (name, contacts) =
                (format!("n{number}"), [&[rig.host.address()][..], &followers].concat());
            let (endpoint, seed) =
                (rig.new_node(&name), (number as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15));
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
        let observer =
            Leaders::new(rig.worker.network(), [&[rig.host.address()][..], &followers].concat(), 1);
        let first_relays = rig.call(&GetRoster { shard: SHARD }).await.relays;
        count.store(0, Relaxed);
        Self { rig, nodes, observer, first_relays, dial_count: count, dead }
    }

    async fn roster(&self) -> RosterView {
        self.observer.call(&GetRoster { shard: SHARD }).await.unwrap()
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
