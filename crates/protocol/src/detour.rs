//! A node whose link to a shard's leader is down calls it by way of another node.
//!
//! Neither Raft nor the shard's other nodes notice such a link, so no election ends it. And a node
//! needs every shard's catalog, whichever shard its work comes from.

use std::{
    net::SocketAddr,
    pin::pin,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use futures::future::select_ok;
use kiln_net::{Access, Call, Lane, NetError, Receiver, Sender, Stream};
use kiln_types::ShardId;
use tokio::{
    sync::{Mutex, watch},
    time::{sleep, timeout},
};

use crate::{
    Leaders,
    leaders::{CountNodes, WhoLeads},
};

const CHECK_EVERY: Duration = Duration::from_millis(100);
/// A way round is looked for once the direct link has been unresponsive for this long, or longer in a
/// large cluster.
const SEEK_AFTER: Duration = Duration::from_millis(500);
/// A search for a way round has this long, and the next begins no sooner.
const SEEK_EVERY: Duration = Duration::from_secs(1);
const NODES_PER_SEEK: usize = 3;

/// The calls that nodes make by way of each other. None depends on which node makes it.
const FORWARDED: [&str; 19] = [
    "catalog.read",
    "catalog.write",
    "leaders.who",
    "node.info",
    "node.ping_peers",
    "reuse.claim",
    "reuse.progress",
    "shard.argument_packs",
    "shard.gossip",
    "shard.is_live",
    "shard.live_objects",
    "shard.markers",
    "shard.members",
    "shard.outcomes",
    "shard.recompute",
    "shard.revoked",
    "shard.roster",
    "shard.seats",
    "shard.staged_names",
];

pub(crate) const fn may_forward(method: &str) -> bool {
    let mut rest = FORWARDED.as_slice();
    while let [first, others @ ..] = rest
        && !first.eq_ignore_ascii_case(method)
    {
        rest = others;
    }
    !rest.is_empty()
}

/// The way round to one shard's leader.
#[derive(Default)]
pub(crate) struct Detour {
    /// The leader, and the node that last reached it for this one.
    route: watch::Sender<Option<(SocketAddr, SocketAddr)>>,
    seeking: Mutex<()>,
    next_contact: AtomicUsize,
}

impl Detour {
    fn via(&self, leader: SocketAddr) -> Option<SocketAddr> {
        self.route.borrow().filter(|&(to, _)| to == leader).map(|(_, via)| via)
    }
}

impl Leaders {
    /// Sends `request` to `leader`. If this is a node and its link fails or stalls, it sends it
    /// by a detour too. The direct call goes on meanwhile, since the leader may only be slow.
    pub(crate) async fn send<C: Call>(
        &self,
        shard: ShardId,
        leader: SocketAddr,
        request: &C,
    ) -> Result<C::Reply, NetError> {
        const {
            let is_a_nodes = matches!(C::ACCESS, Access::Node);
            assert!(!is_a_nodes || may_forward(C::METHOD), "add this call to FORWARDED");
        }
        let mut direct = pin!(self.to_replicas().call(leader, request));
        if self.is_client() || self.relays_in_use().is_some() || !may_forward(C::METHOD) {
            return direct.await;
        }
        let (via, early) = tokio::select! {
            biased;
            reply = &mut direct => match reply {
                Err(error) if error.is_link_failure() => match self.way_round(shard, leader) {
                    Some(via) => (via, Some(error)),
                    None => return Err(error),
                },
                reply => return reply,
            },
            via = self.until_stalled(shard, leader, C::LANE) => (via, None),
        };
        let mut round = pin!(async {
            // It is boxed, to keep every call's future small.
            let reply = Box::pin(self.network().call_via(via, leader, request)).await;
            reply.inspect_err(|_| _ = self.detour(shard).route.send_replace(None))
        });
        if let Some(error) = early {
            return round.await.or(Err(error));
        }
        tokio::select! {
            biased;
            reply = &mut direct => match reply {
                Err(error) if error.is_link_failure() => round.await.or(Err(error)),
                reply => reply,
            },
            reply = &mut round => match reply {
                Ok(reply) => Ok(reply),
                Err(_) => direct.await,
            },
        }
    }

    /// Opens a stream to `leader` by way of another node. If none is known to reach it, this fails,
    /// and one is looked for in the background.
    pub async fn open_by_detour<S: Stream>(
        &self,
        shard: ShardId,
        leader: SocketAddr,
    ) -> Result<(Sender<S::Up>, Receiver<S::Down>), NetError> {
        let via = self.way_round(shard, leader).ok_or(NetError::Silent)?;
        let opened = timeout(2 * SEEK_EVERY, self.network().open_via::<S>(via, leader)).await;
        let opened = opened.unwrap_or(Err(NetError::Silent));
        opened.inspect_err(|_| _ = self.detour(shard).route.send_replace(None))
    }

    /// Returns a way round, once the link to `leader` has stalled and one is known.
    async fn until_stalled(&self, shard: ShardId, leader: SocketAddr, lane: Lane) -> SocketAddr {
        let mut checks = 0;
        loop {
            let is_stalled = self.may_be_cut_from(leader, lane);
            checks = if is_stalled { checks + 1 } else { 0 };
            let via = match checks {
                0 => None,
                _ if CHECK_EVERY * checks >= SEEK_AFTER + self.network().slack() => {
                    self.way_round(shard, leader)
                }
                _ => self.detour(shard).via(leader),
            };
            match via {
                Some(via) => return via,
                None => sleep(CHECK_EVERY).await,
            }
        }
    }

    /// The known way round. If there is none, one is looked for in the background. A leader that has
    /// said that it is busy is in reach, and a detour would only bring it the same call twice. So, most likely,
    /// is a large farm's, and its relays will soon be the way round.
    fn way_round(&self, shard: ShardId, leader: SocketAddr) -> Option<SocketAddr> {
        if self.network().is_busy(leader) || self.is_bound_for_relays() {
            return None;
        }
        let detour = self.detour(shard);
        let via = detour.via(leader);
        if via.is_none() && detour.seeking.try_lock().is_ok() {
            tokio::spawn(self.clone().seek(shard, leader));
        }
        via
    }

    async fn seek(self, shard: ShardId, leader: SocketAddr) {
        let detour = self.detour(shard);
        let Ok(_turn) = detour.seeking.try_lock() else { return };
        // When a leader dies, all of a large cluster's nodes come here.
        let pause = sleep(SEEK_EVERY + self.network().slack());
        let mut nodes = [self.nodes_to_ask(), self.acquaintances()].concat();
        nodes.retain(|&node| node != leader);
        let count = self.contacts_per_search().min(NODES_PER_SEEK).min(nodes.len());
        let first = detour.next_contact.fetch_add(count, Relaxed) + self.first_detour();
        let asked = nodes.iter().cycle().skip(first % nodes.len().max(1)).take(count);
        let network = self.network();
        let ask = async |via| {
            // When a whole farm starts, no leader has told this node how large it is.
            if self.roster_size() == Some(0) {
                self.note_roster_size(network.call(via, &CountNodes).await.unwrap_or_default());
            }
            match self.is_bound_for_relays() {
                true => Err(NetError::Overloaded),
                false => network.call_via(via, leader, &WhoLeads).await.map(|_| via),
            }
        };
        let asks = Vec::from_iter(asked.map(|&via| Box::pin(ask(via))));
        if count > 0
            && let Ok(Ok((via, _))) = timeout(SEEK_EVERY, select_ok(asks)).await
        {
            tracing::warn!(%shard, %leader, %via, "calling a leader by way of another node");
            detour.route.send_replace(Some((leader, via)));
        }
        pause.await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_whose_detour_fails_before_its_stalled_link_does_returns_an_error() {
    let hub = kiln_net::testing::Hub::new();
    let [node, leader, via] =
        ["node", "leader", "via"].map(|name| hub.endpoint(name, kiln_net::Role::Node));
    let (leaders, shard) =
        (Leaders::new(node.network(), Vec::new(), 1).with_backoff(0), ShardId(0));
    let mut router = kiln_net::Router::new();
    leaders.serve(&mut router);
    leader.serve(router);
    assert!(leaders.ping(leader.address()).await);
    leader.cut();
    leaders.detour(shard).route.send_replace(Some((leader.address(), via.address())));
    assert!(leaders.send(shard, leader.address(), &crate::leaders::WhoLeads).await.is_err());
}

#[cfg(test)]
fn test_node(hub: &kiln_net::testing::Hub, name: &str) -> (Leaders, SocketAddr) {
    let node = hub.endpoint(name, kiln_net::Role::Node);
    let leaders = Leaders::new(node.network(), Vec::new(), 1).with_backoff(0);
    let mut router = kiln_net::Router::new();
    leaders.serve(&mut router);
    node.serve(router);
    (leaders, node.address())
}

#[tokio::test(start_paused = true)]
async fn a_call_that_speaks_for_its_caller_is_not_forwarded() {
    let hub = kiln_net::testing::Hub::new();
    let [(liar, _), (_, via), (_, to)] = ["liar", "via", "to"].map(|it| test_node(&hub, it));
    assert!(liar.network().call_via(via, to, &WhoLeads).await.is_ok());
    let listed = liar.network().call_via(via, to, &crate::GetConfig).await;
    assert!(matches!(listed, Err(NetError::Denied(_))), "{listed:?}");
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_contacts_have_gone_finds_a_leader_and_a_detour_through_other_nodes() {
    let (hub, shard) = (kiln_net::testing::Hub::new(), ShardId(0));
    let [(lost, _), (partner, via), (_, address)] =
        ["lost", "partner", "leader"].map(|it| test_node(&hub, it));
    let identity = kiln_types::ShardIdentity { shard_count: 1, origin: 1 };
    let retired = hub.endpoint("retired", kiln_net::Role::Node).address();
    lost.learn(shard, crate::LeaderRef { identity, term: 1, address: retired });
    partner.learn(shard, crate::LeaderRef { identity, term: 2, address });
    lost.set_acquaintances(vec![via]);
    let mut known = lost.watch(shard);
    for _ in 0..3 {
        lost.wait_before_retry(&mut known).await;
    }
    assert_eq!(known.borrow().unwrap().address, address);
    lost.clone().seek(shard, address).await;
    assert_eq!(lost.detour(shard).via(address), Some(via));
}

#[tokio::test(start_paused = true)]
async fn a_parents_bulk_calls_reach_the_leader_by_way_of_another_node() {
    use crate::{NotLeader, outcomes::GetArgumentPacks};

    let hub = kiln_net::testing::Hub::new();
    let [(parent, _), (_, via)] = ["parent", "via"].map(|it| test_node(&hub, it));
    let (leader, mut router) =
        (hub.endpoint("leader", kiln_net::Role::Node), kiln_net::Router::new());
    router.on_call(|_, _: GetArgumentPacks| async { Err(NotLeader) });
    leader.serve(router);
    let call = GetArgumentPacks { task: kiln_types::JobId([1; 16]).root(), from: 0 };
    let reply = parent.network().call_via(via, leader.address(), &call).await;
    assert_eq!(reply.unwrap().err(), Some(NotLeader));
}
