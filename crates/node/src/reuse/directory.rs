//! Tells the key-value store which nodes have a replica of each shard.

use std::{collections::BTreeSet, net::SocketAddr, sync::Arc, time::Duration};

use kiln_consensus::{Replicas, status_at};
use kiln_net::Turns;
use kiln_protocol::Leaders;
use kiln_shard::ShardEntry;
use kiln_types::ShardId;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

const FRESH_FOR: Duration = Duration::from_secs(10);
/// An older list will do if the leader is slower than this.
const REFRESH_WITHIN: Duration = Duration::from_millis(250);
const FIRST_ANSWER_WITHIN: Duration = Duration::from_secs(2);

pub(crate) struct ReplicaDirectory {
    leaders: Leaders,
    replicas: Replicas<ShardEntry>,
    known: Vec<(Turns, Mutex<Known>)>,
    down: DownNodes,
}

type DownNodes = watch::Receiver<Arc<BTreeSet<SocketAddr>>>;

/// What a shard's leader last said, and when it was last asked.
#[derive(Default)]
struct Known {
    hosts: Vec<SocketAddr>,
    asked: Option<Instant>,
}

impl ReplicaDirectory {
    pub(crate) fn new(leaders: Leaders, replicas: Replicas<ShardEntry>, down: DownNodes) -> Self {
        let known = ShardId::all(leaders.shard_count()).map(|_| Default::default()).collect();
        Self { leaders, replicas, known, down }
    }

    async fn ask_leader(&self, shard: ShardId) -> Option<Vec<SocketAddr>> {
        let mut hosts = match self.leaders.bulletin(shard).filter(|_| self.leaders.has_relays()) {
            Some(bulletin) => bulletin.replicas.clone(),
            None => {
                let mut leaders = self.leaders.watch(shard);
                let leader = (*leaders.wait_for(Option::is_some).await.ok()?)?;
                let replicas = status_at(self.leaders.to_replicas(), leader.address).await.ok()?;
                let members = replicas.into_iter().find(|replica| replica.shard == shard)?.members;
                Vec::from_iter(members.into_iter().map(|member| member.address))
            }
        };
        // Every node connects to the first host, which relays for the others. So prefer one that
        // leads no shard.
        hosts.sort_by_key(|&host| self.leads_any_shard(host));
        Some(hosts)
    }

    fn leads_any_shard(&self, node: SocketAddr) -> bool {
        let leader = |shard| *self.leaders.watch(shard).borrow();
        ShardId::all(self.leaders.shard_count()).filter_map(leader).any(|it| it.address == node)
    }
}

#[async_trait::async_trait]
impl kiln_kv::Directory for ReplicaDirectory {
    fn shard_count(&self) -> u16 {
        self.leaders.shard_count()
    }

    async fn hosts(&self, shard: ShardId) -> Vec<SocketAddr> {
        let Some((turns, known)) = self.known.get(usize::from(shard.0)) else { return Vec::new() };
        let _turn = turns.take(2 * FIRST_ANSWER_WITHIN).await;
        let (fresh_for, limit) = match known.lock().hosts.is_empty() {
            true => (REFRESH_WITHIN, FIRST_ANSWER_WITHIN),
            false => (FRESH_FOR, REFRESH_WITHIN),
        };
        if known.lock().asked.is_none_or(|asked| asked.elapsed() > fresh_for) {
            let answer = timeout(limit, self.ask_leader(shard)).await.ok().flatten();
            if let Some(hosts) = answer.filter(|hosts| !hosts.is_empty()) {
                known.lock().hosts = hosts;
            }
            known.lock().asked = Some(Instant::now());
        }
        let (mut hosts, down) = (known.lock().hosts.clone(), self.down.borrow());
        // The relay is among the first.
        hosts.sort_by_key(|host| down.contains(host));
        hosts
    }

    fn hosted_here(&self) -> Vec<ShardId> {
        self.replicas.status().into_iter().map(|replica| replica.shard).collect()
    }
}
