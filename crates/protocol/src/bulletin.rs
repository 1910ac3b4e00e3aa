//! How a large cluster's nodes learn which of them are [relays](kiln_net::Relays), and which have replicas.
//!
//! Each shard's leader issues a *bulletin* with its replicas, and shard 0's has the relays too. A node gets
//! them from a contact when it starts, and then in its sessions. A cluster with no relays has no bulletins.

use std::{collections::BTreeSet, net::SocketAddr, sync::Arc};

use kiln_net::{Prover, Relays};
use kiln_types::ShardId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{LeaderRef, Leaders};

/// A cluster has relays once it has more nodes than this, unless it is configured otherwise.
pub const RELAY_ABOVE_NODES: u32 = 250;
/// A relay then has about 600 descriptors in use, and a replica 240 for a farm of 10,000.
pub const NODES_PER_RELAY: usize = 128;

/// What one shard's leader says of the cluster's shape.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bulletin {
    /// The shard.
    pub shard: ShardId,
    /// Who issued it.
    pub leader: LeaderRef,
    /// Greater for each later one of that leader's.
    pub number: u64,
    /// Where the shard's replicas listen.
    pub replicas: Vec<SocketAddr>,
    /// The cluster's relays. Only shard 0's has any.
    pub relays: Vec<Relay>,
}

impl Bulletin {
    /// Greater for each later one of its shard.
    pub fn age(&self) -> (u64, u64) {
        (self.leader.term, self.number)
    }
}

/// A node that has been chosen as a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relay {
    /// Where it listens.
    pub address: SocketAddr,
    /// The same for relays that share a rack, or a machine that names none.
    pub rack: u16,
}

/// A node's part in all this.
pub(crate) struct Relaying {
    pub relays: Relays,
    above_nodes: u32,
    address: SocketAddr,
    /// The latest of each shard.
    bulletins: Mutex<Vec<Option<Arc<Bulletin>>>>,
}

impl Leaders {
    /// Has this node use relays whenever its cluster has some, and serve as one if it is chosen. If it leads
    /// shard 0, it chooses them while there are more than `above_nodes`. Call [`Self::with_address`] first.
    /// `seed` must differ each time that the node starts.
    pub fn with_relays(mut self, prover: Arc<dyn Prover>, above_nodes: u32, seed: u64) -> Self {
        let address = self.address().expect("a node has an address");
        let relays = Relays::new(self.network(), prover, address, seed);
        self.to_replicas = self.network().through(&relays);
        let bulletins = vec![None; usize::from(self.shard_count())].into();
        self.relaying = Some(Relaying { relays, above_nodes, address, bulletins }.into());
        self
    }

    /// This node's relays, if its calls and streams to replicas now go through them.
    pub fn relays_in_use(&self) -> Option<&Relays> {
        self.relays().filter(|it| it.is_in_use())
    }

    /// The same, whether or not they do.
    pub fn relays(&self) -> Option<&Relays> {
        self.relaying.as_ref().map(|it| &it.relays)
    }

    /// See [`Relays::until_outdated`].
    pub async fn until_outdated(&self, replica: SocketAddr, is_relayed: bool) {
        match self.relays() {
            Some(relays) => relays.until_outdated(replica, is_relayed).await,
            None => std::future::pending().await,
        }
    }

    /// See [`Relays::check_way_to`].
    pub fn check_way_to(&self, replica: SocketAddr) {
        self.relays().into_iter().for_each(|relays| relays.check_way_to(replica));
    }

    /// Where the cluster's relays listen.
    pub fn relay_addresses(&self) -> Vec<SocketAddr> {
        self.bulletin(ShardId(0)).iter().flat_map(|it| &it.relays).map(|it| it.address).collect()
    }

    /// How many nodes a cluster may have without relays.
    pub fn relay_above_nodes(&self) -> u32 {
        self.relaying.as_ref().map_or(u32::MAX, |it| it.above_nodes)
    }

    /// Whether the cluster has relays, as far as this node knows.
    pub fn has_relays(&self) -> bool {
        self.bulletin(ShardId(0)).is_some_and(|it| !it.relays.is_empty())
    }

    /// Whether this node uses relays, or is in a cluster that is large enough for them and has no replica that
    /// it knows of.
    pub fn is_bound_for_relays(&self) -> bool {
        match self.has_relays() {
            true => self.relays().is_some_and(Relays::is_wanted),
            false => self.roster_size() > Some(self.relay_above_nodes().max(RELAY_ABOVE_NODES)),
        }
    }

    /// The latest bulletin of `shard` that this node has.
    pub fn bulletin(&self, shard: ShardId) -> Option<Arc<Bulletin>> {
        self.relaying.as_ref()?.bulletins.lock().get(usize::from(shard.0))?.clone()
    }

    /// Takes `bulletin`, unless this node has a later one.
    pub fn post(&self, bulletin: Arc<Bulletin>) {
        let Some(relaying) = &self.relaying else { return };
        if !self.belong_to(bulletin.shard, bulletin.leader.identity) {
            return;
        }
        let mut bulletins = relaying.bulletins.lock();
        let known = &mut bulletins[usize::from(bulletin.shard.0)];
        if known.as_ref().map(|it| it.age()) < Some(bulletin.age()) {
            *known = Some(bulletin);
            drop(bulletins);
            self.tell_relays();
        }
    }

    /// Call this whenever a leader or a bulletin has changed. The news of a new leader goes from its own node
    /// to every relay, and from each of those to its nodes, on connections that are open already.
    pub(crate) fn tell_relays(&self) {
        let Some(relaying) = &self.relaying else { return };
        // The lock is held throughout, so that an older plan cannot overtake a newer one.
        let bulletins = relaying.bulletins.lock();
        let leaders = self.known_leaders();
        relaying.relays.publish(postcard::to_stdvec(&leaders).unwrap_or_default().into());
        let mut replicas = BTreeSet::from_iter(leaders.iter().flatten().map(|it| it.address));
        relaying.relays.set_leaders(replicas.clone());
        replicas.extend(bulletins.iter().flatten().flat_map(|it| &it.replicas));
        let relays = bulletins[0].as_ref().map_or(&[][..], |it| &it.relays);
        relaying.relays.set_plan(rank(relays, relaying.address), replicas);
    }

    /// Keeps this node's connections to relays, for ever. Run it on the runtime that the sessions use.
    pub async fn run_relays(self) {
        let Some(relays) = self.relays().cloned() else { return };
        let on_news = move |news: &[u8]| {
            let leaders: Vec<Option<LeaderRef>> = postcard::from_bytes(news).unwrap_or_default();
            self.learn_all(&leaders);
        };
        relays.run(on_news).await;
    }
}

/// The order in which the node at `me` tries `relays`. It is by rendezvous hashing, so the relays share the
/// nodes evenly, and one that comes or goes moves only its own. A relay is its own first. Each rack's best
/// goes before any rack's second, so that a node's relay and its standby are unlikely to fail together.
fn rank(relays: &[Relay], me: SocketAddr) -> Vec<SocketAddr> {
    let mut relays = relays.to_vec();
    relays.sort_by_cached_key(|it| {
        (it.address != me, *blake3::hash(format!("{me} {}", it.address).as_bytes()).as_bytes())
    });
    let mut racks = BTreeSet::new();
    let (firsts, rest): (Vec<Relay>, _) = relays.into_iter().partition(|it| racks.insert(it.rack));
    firsts.into_iter().chain(rest).map(|it| it.address).collect()
}

#[test]
fn relays_share_the_nodes_evenly_and_no_node_has_both_of_its_own_in_one_rack() {
    let address = |number: u16| SocketAddr::from(([10, 0, 0, 1], number));
    let relays = Vec::from_iter((0..16).map(|it| Relay { address: address(it), rack: it / 4 }));
    let mut counts = [0; 16];
    for node in (0..2048).map(address) {
        let ranking = rank(&relays, node);
        assert_ne!(ranking[0].port() / 4, ranking[1].port() / 4);
        assert!(node.port() >= 16 || ranking[0] == node);
        assert!(ranking[0] == address(15) || rank(&relays[..15], node)[0] == ranking[0]);
        counts[usize::from(ranking[0].port())] += 1;
    }
    assert!(counts.iter().all(|count| (96..160).contains(count)), "{counts:?}");
}
