//! Keeps the keys of the shards that this node has a replica of, and answers other nodes.

mod database;
mod files;
mod filter;
mod panic_pool;
mod relay;
mod table;
mod upkeep;
mod usage;

use std::{fs, net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use kiln_net::{Network, Problem, Router};
use tokio::{
    runtime,
    sync::{Notify, watch},
    task::{JoinSet, spawn_blocking},
    time::{sleep, timeout},
};

use self::{database::Database, relay::Relay, table::Fault};
use crate::{
    Directory, Kv,
    wire::{GetSets, HostUnavailable, MergeSets, RelaySets, ScanSets, SetPage},
};

const REOPEN_AFTER: Duration = Duration::from_secs(2);
/// Faults that keep coming for this long are shown in `kiln status`.
const PROBLEM_AFTER: Duration = Duration::from_secs(10);

/// Where a host keeps its values, and how many.
#[derive(Clone, Debug)]
pub struct KvConfig {
    /// A folder of its own, which may be deleted whenever the node is stopped.
    pub dir: PathBuf,
    /// What the folder may take. The values get half of a small budget, and nearly nine tenths of a large one.
    pub budget_bytes: u64,
    /// Where other nodes reach this one.
    pub address: SocketAddr,
}

/// This node's part of the store. It opens nothing until it is needed, and stops when it is dropped.
pub struct KvHost {
    shared: Arc<HostShared>,
    _running: JoinSet<()>,
}

struct HostShared {
    address: SocketAddr,
    network: Network,
    directory: Arc<dyn Directory>,
    state: watch::Sender<DatabaseState>,
    wanted: Notify,
}

enum DatabaseState {
    Opening,
    Open(Arc<Database>),
    /// It has had a fault, and has not opened since.
    Closed,
}

impl KvHost {
    /// Starts a host on `runtime`, whose priority its own threads take.
    pub fn start(
        config: KvConfig,
        network: Network,
        directory: Arc<dyn Directory>,
        runtime: &runtime::Handle,
    ) -> Self {
        let (address, state) = (config.address, watch::Sender::new(DatabaseState::Opening));
        let shared =
            Arc::new(HostShared { address, network, directory, state, wanted: Notify::new() });
        let mut running = JoinSet::new();
        running.spawn_on(shared.clone().keep_open(config), runtime);
        Self { shared, _running: running }
    }

    /// Adds the host's calls to a node's router.
    pub fn serve(&self, router: &mut Router) {
        let host = self.shared.clone();
        router.on_call(move |_, GetSets { keys, max_bytes }| {
            let database = host.clone().database();
            async move { database.await?.get(keys, max_bytes).await }
        });
        let host = self.shared.clone();
        router.on_call(move |_, MergeSets { sets, on_conflict }| {
            let database = host.clone().database();
            async move { database.await?.merge(sets, on_conflict).await }
        });
        let kv = Kv::new(self.shared.network.clone(), self.shared.directory.clone());
        let relay = Relay::new(kv, self.shared.directory.shard_count());
        let writer = relay.clone();
        router.on_call(move |_, RelaySets(sets)| writer.clone().put(sets));
        router.on_call(move |_, call| relay.clone().get(call));
        let host = self.shared.clone();
        router.on_call(move |_, ScanSets { shard, after }| {
            let database = host.clone().database();
            let page = move |table: &table::Table| {
                Ok(SetPage {
                    is_backfilled: table.is_backfilled(shard),
                    sets: table.scan(shard, after)?,
                })
            };
            async move { database.await?.read(page).await }
        });
    }
}

impl Drop for KvHost {
    fn drop(&mut self) {
        self.shared.state.send_replace(DatabaseState::Closed);
    }
}

impl HostShared {
    async fn database(self: Arc<Self>) -> Result<Arc<Database>, HostUnavailable> {
        self.wanted.notify_one();
        let mut states = self.state.subscribe();
        match states.wait_for(|state| !matches!(state, DatabaseState::Opening)).await.as_deref() {
            Ok(DatabaseState::Open(database)) => Ok(database.clone()),
            _ => Err(HostUnavailable),
        }
    }

    async fn keep_open(self: Arc<Self>, config: KvConfig) {
        while self.directory.hosted_here().is_empty()
            && timeout(upkeep::CHECK_SHARDS_EVERY, self.wanted.notified()).await.is_err()
        {}
        let mut problem = self.network.problems().after(PROBLEM_AFTER);
        loop {
            let fault = self.use_until_fault(&config, &mut problem).await;
            self.state.send_replace(DatabaseState::Closed);
            problem.report(format_args!("its reuse store keeps failing, because {fault}"));
            if let Fault::Damage(_) = fault {
                tracing::warn!(%fault, "discarding the reuse store; it will be copied from other nodes");
                let dir = config.dir.clone();
                _ = spawn_blocking(move || fs::remove_dir_all(dir)).await;
            }
            sleep(REOPEN_AFTER).await;
        }
    }

    async fn use_until_fault(&self, config: &KvConfig, problem: &mut Problem) -> Fault {
        let shard_count = self.directory.shard_count();
        let database = match Database::open(&config.dir, shard_count, config.budget_bytes).await {
            Ok(database) => Arc::new(database),
            Err(fault) => return fault,
        };
        self.state.send_replace(DatabaseState::Open(database.clone()));
        // On a full disk it may open well, and then fail at each write.
        let clear_problem = async {
            sleep(PROBLEM_AFTER).await;
            problem.clear();
            std::future::pending().await
        };
        tokio::select! {
            never = clear_problem => never,
            fault = database.failed() => fault,
            _ = upkeep::run(self, &database) => database.failed().await,
        }
    }
}
