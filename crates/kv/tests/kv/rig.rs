//! One shard's hosts, and a client.

use std::{net::SocketAddr, ops::Range, path::PathBuf, sync::Arc, time::Duration};

use bytes::Bytes;
use kiln_kv::{Directory, Key, Kv, KvConfig, KvEntry, KvHost, Lookup};
use kiln_net::{
    Network, Role, Router,
    testing::{Endpoint, Hub},
};
use kiln_types::ShardId;
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::time::{Instant, sleep};

const PATIENCE: Duration = Duration::from_secs(60);

pub fn key(number: u32) -> Key {
    Key(*blake3::hash(&number.to_le_bytes()).as_bytes())
}

/// Each key's value differs, and does not compress.
pub fn value(number: u32, len_bytes: usize) -> Bytes {
    let mut value = vec![0; len_bytes];
    blake3::Hasher::new().update(&number.to_be_bytes()).finalize_xof().fill(&mut value);
    value.into()
}

pub fn entries(numbers: Range<u32>, len_bytes: usize) -> Vec<KvEntry> {
    numbers.map(|it| KvEntry { key: key(it), id: 0, value: value(it, len_bytes) }).collect()
}

pub async fn wait_until(what: &str, mut is_so: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !is_so().await {
        assert!(Instant::now() < deadline, "it never came about that {what}");
        sleep(Duration::from_millis(50)).await;
    }
}

struct Members {
    all: Arc<Mutex<Vec<SocketAddr>>>,
    me: SocketAddr,
}

#[async_trait::async_trait]
impl Directory for Members {
    fn shard_count(&self) -> u16 {
        1
    }

    async fn hosts(&self, _: ShardId) -> Vec<SocketAddr> {
        self.all.lock().clone()
    }

    fn hosted_here(&self) -> Vec<ShardId> {
        Vec::from_iter(self.all.lock().contains(&self.me).then_some(ShardId(0)))
    }
}

pub struct Node {
    pub endpoint: Endpoint,
    pub dir: PathBuf,
    host: Option<KvHost>,
}

pub struct Rig {
    pub kv: Kv,
    pub nodes: Vec<Node>,
    members: Arc<Mutex<Vec<SocketAddr>>>,
    budget_bytes: u64,
    client: Endpoint,
    hub: Hub,
    folder: TempDir,
}

impl Rig {
    pub fn start(host_count: usize, budget_bytes: u64) -> Self {
        let (hub, members) = (Hub::new(), Arc::<Mutex<Vec<_>>>::default());
        let client = hub.endpoint("client", Role::Node);
        let directory = Members { all: members.clone(), me: client.address() };
        let kv = Kv::new(client.network(), Arc::new(directory));
        let (nodes, folder) = (Vec::new(), TempDir::new().unwrap());
        let mut rig = Self { kv, nodes, members, budget_bytes, client, hub, folder };
        (0..host_count).for_each(|_| rig.add_host());
        rig
    }

    pub fn add_host(&mut self) {
        let name = format!("n{}", self.nodes.len());
        let (endpoint, dir) = (self.hub.endpoint(&name, Role::Node), self.folder.path().join(name));
        self.members.lock().push(endpoint.address());
        self.nodes.push(Node { endpoint, dir, host: None });
        self.restart(self.nodes.len() - 1);
    }

    pub fn remove_host(&mut self, index: usize) {
        self.stop(index);
        self.members.lock().retain(|&it| it != self.nodes[index].endpoint.address());
    }

    pub fn stop(&mut self, index: usize) {
        self.nodes[index].endpoint.stop();
        self.nodes[index].host = None;
    }

    pub fn restart(&mut self, index: usize) {
        self.stop(index);
        let Node { endpoint, dir, host } = &mut self.nodes[index];
        let address = endpoint.address();
        let config = KvConfig { dir: dir.clone(), budget_bytes: self.budget_bytes, address };
        let directory = Arc::new(Members { all: self.members.clone(), me: address });
        let runtime = tokio::runtime::Handle::current();
        let mut router = Router::new();
        host.insert(KvHost::start(config, endpoint.network(), directory, &runtime))
            .serve(&mut router);
        endpoint.serve(router);
    }

    /// A client that knows of one host alone. It takes itself for that host, and so uses no relay.
    pub fn only(&self, index: usize) -> Kv {
        let me = self.nodes[index].endpoint.address();
        Kv::new(
            self.client.network(),
            Arc::new(Members { all: Arc::new(Mutex::new(vec![me])), me }),
        )
    }

    /// A client that has no connections yet, and its network.
    pub fn newcomer(&self) -> (Kv, Network) {
        let directory = Members { all: self.members.clone(), me: self.client.address() };
        let network = self.client.network();
        (Kv::new(network.clone(), Arc::new(directory)), network)
    }

    /// A client that has a user's credential.
    pub fn as_user(&self) -> Kv {
        self.client_of(&self.hub.endpoint("mallory", Role::User), self.members.lock().clone())
    }

    fn client_of(&self, from: &Endpoint, hosts: Vec<SocketAddr>) -> Kv {
        let directory = Members { all: Arc::new(Mutex::new(hosts)), me: from.address() };
        Kv::new(from.network(), Arc::new(directory))
    }
}

/// How many of the keys `kv` finds. Each that it does must have its own value.
pub async fn count(kv: &Kv, user: &str, numbers: Range<u32>) -> usize {
    let (mut open, mut found) = (Vec::from_iter(numbers), 0);
    while !open.is_empty() {
        let keys = Vec::from_iter(open.iter().copied().map(key));
        let mut lookups = kv.get(user, &keys, usize::MAX).await.into_iter();
        open.retain(|&number| match lookups.next().unwrap() {
            Lookup::Found(values) => {
                assert_eq!(values, [value(number, values[0].len())]);
                found += 1;
                false
            }
            lookup => lookup == Lookup::Deferred,
        });
    }
    found
}
