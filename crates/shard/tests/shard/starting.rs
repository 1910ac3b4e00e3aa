//! Thousands of real workers that start at the same moment.

use std::time::Duration;

use kiln_net::{
    Precedence, Router,
    testing::{Accepted, Costs, Endpoint, Processor},
};
use kiln_protocol::{GetRoster, Leaders, RELAY_ABOVE_NODES, RosterView};
use tokio::time::{Instant, sleep};

use crate::{
    reconnection::start_worker,
    rig::{Rig, SHARD},
};

const CONTACTS: usize = 16;
const SECOND: Duration = Duration::from_secs(1);

struct Crowd {
    rig: Rig,
    observer: Leaders,
    node_count: usize,
    began: Instant,
}

impl Crowd {
    /// The three replicas are among the contacts. A handshake costs each of them 1 ms.
    async fn start(node_count: usize) -> Self {
        Self::start_on(&vec![Processor::default(); node_count]).await
    }

    /// There is a node for each of `processors`.
    async fn start_on(processors: &[Processor]) -> Self {
        let rig = Rig::with_relays(&["a", "b"]).await;
        let replicas = Vec::from_iter([&rig.host].into_iter().chain(&rig.followers));
        for replica in &replicas {
            let processor = Processor::default();
            processor.set_costs(Costs { handshake: SECOND / 1_000, ..Costs::default() });
            replica.run_on(&processor);
        }
        let mut contacts = Vec::from_iter(replicas.iter().map(|it| it.address()));
        // The rig's leader announces itself only to its own node.
        let leader = rig.peer.watch(SHARD).borrow().unwrap();
        rig.follower_views.iter().for_each(|it| it.learn(SHARD, leader));
        for name in (contacts.len()..CONTACTS).map(|it| format!("contact{it}")) {
            let (contact, mut router) = (rig.new_node(&name), Router::new());
            let leaders = Leaders::new(contact.network(), Vec::new(), 1)
                .with_address(contact.address())
                .with_relays(contact.prover(), RELAY_ABOVE_NODES, 0);
            leaders.learn(SHARD, leader);
            leaders.serve(&mut router);
            contact.serve(router);
            contacts.push(contact.address());
        }
        for (number, processor) in processors.iter().enumerate() {
            let name = format!("n{number}");
            let (node, seed) =
                (rig.new_node(&name), (number as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15));
            node.run_on(processor);
            start_worker(&name, &node, node.clone(), contacts.clone(), seed);
        }
        // Its calls take no processor's time.
        let network = rig.worker.network().with_precedence(Precedence::Replica);
        let observer = Leaders::new(network, contacts, 1);
        Self { rig, observer, node_count: processors.len(), began: Instant::now() }
    }

    async fn roster(&self) -> RosterView {
        self.observer.call(&GetRoster { shard: SHARD }).await.unwrap()
    }

    /// Returns how long after the start `count` nodes have sessions. None may be lost meanwhile.
    async fn until_joined(&self, count: usize) -> Duration {
        loop {
            let nodes = self.roster().await.nodes;
            assert_eq!(nodes.iter().filter(|it| !it.is_up()).count(), 0);
            if nodes.iter().filter(|it| it.connected).count() >= count {
                return self.began.elapsed();
            }
            assert!(self.began.elapsed() < 60 * SECOND, "only {} have come", nodes.len());
            sleep(SECOND / 2).await;
        }
    }

    fn accepted(&self) -> Vec<Accepted> {
        [&self.rig.host].into_iter().chain(&self.rig.followers).map(Endpoint::accepted).collect()
    }
}

/// Before newcomers asked the way, the leader had three connections from each.
#[tokio::test(start_paused = true)]
async fn only_the_first_few_hundred_of_a_crowd_connect_to_the_leader() {
    let crowd = Crowd::start(2_000).await;
    let took = crowd.until_joined(crowd.node_count).await;
    let accepted = crowd.accepted();
    assert!(took < 8 * SECOND, "it took {took:?}");
    assert!(accepted[0].peak_count < 1_300 && accepted[0].count < 1_800, "{accepted:?}");
    assert!(accepted[1..].iter().all(|it| it.peak_count < 200 && it.count < 500), "{accepted:?}");
}

#[tokio::test(start_paused = true)]
async fn the_largest_farm_without_relays_waits_for_nothing() {
    let crowd = Crowd::start(RELAY_ABOVE_NODES as usize).await;
    let took = crowd.until_joined(crowd.node_count).await;
    assert!(took < SECOND + SECOND / 4, "it took {took:?}");
    sleep(2 * SECOND).await;
    assert_eq!(crowd.roster().await.relays, []);
}

#[tokio::test(start_paused = true)]
async fn a_leaders_death_while_a_crowd_joins_loses_no_node() {
    let crowd = Crowd::start(1_500).await;
    let died_at = crowd.until_joined(1_000).await;
    crowd.rig.host.stop();
    sleep(SECOND / 1_000).await;
    crowd.rig.host.cut();
    let took = crowd.until_joined(crowd.node_count).await - died_at;
    let accepted = crowd.accepted();
    assert!(took < 8 * SECOND, "it took {took:?}");
    assert!(accepted.iter().all(|it| it.peak_count < 1_300), "{accepted:?}");
}

/// A relay's share of the crowd takes it several seconds. Nodes that tried other relays meanwhile would add to that.
#[tokio::test(start_paused = true)]
async fn a_crowd_waits_for_relays_that_are_slow() {
    let processors = Vec::from_iter((0..1_000).map(|_| Processor::default()));
    let costs = Costs { handshake: SECOND / 125, packet: SECOND / 10_000, ..Costs::default() };
    processors.iter().for_each(|it| it.set_costs(costs));
    let crowd = Crowd::start_on(&processors).await;
    let took = crowd.until_joined(crowd.node_count).await;
    let busiest_count = processors.iter().map(|it| it.take_counts().0).max().unwrap();
    assert!(took < 12 * SECOND && busiest_count < 700, "{took:?}, {busiest_count} handshakes");
}
