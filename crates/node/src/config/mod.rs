//! A node's one configuration file.

mod size;
mod values;

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use kiln_protocol::session::SharedSettings;
use kiln_scheduler::Policy;
use kiln_types::Site;
use serde::{Deserialize, Serialize};

pub use size::parse_size;

/// All that a node needs to know to start.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// Unique in the cluster, and the name in its credential.
    pub name: String,
    /// The machine that it is on. Copies and replicas are kept on different ones.
    pub machine: String,
    /// Names the machines that may be lost together with its own. Kiln outlives any one such group.
    pub rack: Option<String>,
    /// Whether it may vanish at any moment, as a rented machine or a desktop may. It then runs tasks and
    /// caches, but has no replica and no copy that counts. It is off by default because all that such a
    /// node writes crosses the network twice, and not once. See `journal/pools.md`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub transient: bool,
    /// Where it keeps all its state. An emptied folder rejoins as new.
    pub dir: PathBuf,
    /// Its credential: one PEM file, kept outside `dir`.
    pub credential: PathBuf,
    /// Where it listens.
    pub listen: SocketAddr,
    /// The `host:port` that others reach it at, if that is not `listen`.
    pub advertise: Option<String>,
    /// The `host:port` of a few nodes, of which one must be up for this one to join.
    pub contacts: Vec<String>,
    /// How many shards the cluster has. The same on every node, and never changed.
    pub shards: u16,
    /// How many tasks it computes for at once. May be zero.
    pub slots: u32,
    /// The memory that it has for guests. A task whose limit is higher never comes here.
    #[serde(deserialize_with = "size::deserialize")]
    pub memory_bytes: u64,
    /// What its store may take up, copies and cache together.
    #[serde(deserialize_with = "size::deserialize")]
    pub disk_bytes: u64,
    /// What it may keep of reusable results' records, if it has a replica of a shard. That is besides
    /// `disk_bytes`, and by default a tenth as much, or half as much up to 2 GiB.
    #[serde(default, deserialize_with = "size::deserialize_optional")]
    pub reuse_bytes: Option<u64>,
    /// Labels that tasks can require of a node.
    #[serde(default)]
    pub labels: BTreeSet<String>,
    /// Whether it runs native Linux commands, which are two to three times as fast as WebAssembly. It is
    /// off by default because their sandbox is the kernel, so a flaw in that gives a user the node.
    /// See `docs/security.md` and `journal/native-tools.md`.
    #[serde(default)]
    pub native: bool,
    /// Set only in a cluster of one node, which can keep only one copy of anything.
    #[serde(default)]
    pub alone: bool,
    /// Set on every node of a cluster that was planned on too few machines for four replicas, unless
    /// `--replicas` was given. Each shard then has a fourth while four machines are in service.
    #[serde(default)]
    pub adds_fourth_replica: bool,
    /// The names of the only nodes that are given replicas. If it is empty, any steady node may be.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub replicas_on: BTreeSet<String>,
    /// Nodes reach replicas through relays while the cluster has more nodes than this. The same on every
    /// node. Default: 250. See `journal/relays.md`.
    pub relay_above_nodes: Option<u32>,
    /// Set if its machine has other nodes too. They then hold large jobs back while it is short of
    /// processors, so that small jobs can pass: with 1,000 nodes on one machine, their p99 is 10.8 s
    /// without it. It is off by default because it can delay a build by 10 s, and a machine with
    /// one node needs no such help. See "Crowding" in `journal/cost.md`.
    #[serde(default)]
    pub shares_machine: bool,
    /// Where compiled modules are kept. Nodes on one machine should share it. Default: in `dir`.
    pub module_cache: Option<PathBuf>,
    /// What they may take there, besides the newest. Default: 1 GiB.
    #[serde(default, deserialize_with = "size::deserialize_optional")]
    pub module_cache_bytes: Option<u64>,
    /// Whether it shares the code of modules of under 4 MiB with other machines, as it does larger ones'. A wide
    /// job with a new module then starts sooner, but the code counts towards its user's quota. Default: only
    /// in a cluster of 128 nodes or more. See `journal/cold-start.md`.
    pub shares_small_modules: Option<bool>,
    /// Set on every node of a farm that mixes x86-64 and Arm, so that all compute the same bits and
    /// can reuse each other's results. It is off by default because tasks that are heavy with floats
    /// then take about twice as long. See "NaNs" in `journal/native-speed.md`.
    #[serde(default)]
    pub canonical_nans: bool,
    /// How many waiting parents it keeps in memory. The rest are parked, and restart when a task
    /// that they wait for ends. The same limit applies separately to parents that wait with a
    /// timeout, and to parents whose restart is known to repeat work.
    #[serde(default = "NodeConfig::default_max_waiting_guests")]
    pub max_waiting_guests: usize,
    /// How long it lets running tasks finish after a SIGTERM. The rest then start again elsewhere. It is
    /// zero by default because whatever stops the node must be told to wait as long. See `journal/rolling-upgrades.md`.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub finish_tasks_ms: u64,
    /// A file to which it appends a line of JSON whenever a guest starts or stops.
    pub attempt_trace: Option<PathBuf>,
    /// What it writes to standard error.
    #[serde(default)]
    pub log: LogConfig,
    /// Users whose share of the farm is not the default. The same on every node.
    #[serde(default)]
    pub users: Policy,
    /// What one user may take of this node.
    #[serde(default)]
    pub limits: kiln_net::UserLimitsConfig,
    /// The store's timings. The same on every node.
    #[serde(default)]
    pub store: kiln_store::Tuning,
    /// How long finished jobs are kept. The same on every node.
    #[serde(default)]
    pub history: kiln_shard::HistorySettings,
}

/// What a node logs, and how.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogConfig {
    /// How each event is written.
    pub format: LogFormat,
    /// A level, and then those of any parts that differ. `KILN_LOG` overrides it.
    pub filter: String,
    /// If standard error is a file of more than this, its older half is dropped. Default: never.
    #[serde(deserialize_with = "size::deserialize_optional")]
    pub max_bytes: Option<u64>,
}

impl Default for LogConfig {
    fn default() -> Self {
        Self {
            format: LogFormat::Text,
            filter: "warn,kiln=info,openraft=off".into(),
            max_bytes: None,
        }
    }
}

/// How an event is written. Either way it is one line.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    /// For people.
    Text,
    /// An object with `timestamp`, `level`, `target`, `message` and the event's own fields.
    Json,
}

/// A configuration file that cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("cannot use {}: {reason}", path.display())]
pub struct ConfigError {
    path: PathBuf,
    reason: String,
}

/// The last release refuses a key that it does not know, so a new one is left out while it has its default.
fn is_zero(value: &u64) -> bool {
    *value == 0
}

impl NodeConfig {
    /// Where it is.
    pub fn site(&self) -> Site<'_> {
        Site::new(self.rack.as_deref(), &self.machine)
    }

    /// The default is this low because each suspended guest takes about seven of a process's 65,530
    /// memory mappings.
    pub fn default_max_waiting_guests() -> usize {
        1_000
    }

    /// The disk budget for reusable results. A small disk gives more than a tenth of `disk_bytes`,
    /// because the records of one build of 20,000 compiles take about 200 MB.
    pub fn reuse_bytes(&self) -> u64 {
        let least_bytes = (self.disk_bytes / 2).clamp(64 << 20, 2 << 30);
        self.reuse_bytes.unwrap_or((self.disk_bytes / 10).max(least_bytes))
    }

    /// How many nodes the cluster may have without relays.
    pub fn relay_above_nodes(&self) -> u32 {
        self.relay_above_nodes.unwrap_or(kiln_protocol::RELAY_ABOVE_NODES)
    }

    /// What the shards compare between nodes, besides `shards` and `history`.
    pub(crate) fn shared_settings(&self) -> SharedSettings {
        fn digest(setting: &impl Serialize) -> u64 {
            let hash = blake3::hash(&postcard::to_stdvec(setting).unwrap_or_default());
            hash.as_bytes().first_chunk().map_or(0, |&bytes| u64::from_le_bytes(bytes))
        }
        SharedSettings::from([
            ("adds_fourth_replica".into(), digest(&self.adds_fourth_replica)),
            ("canonical_nans".into(), digest(&self.canonical_nans)),
            ("relay_above_nodes".into(), digest(&self.relay_above_nodes())),
            ("replicas_on".into(), digest(&self.replicas_on)),
            ("store".into(), digest(&self.store)),
            ("users".into(), digest(&self.users)),
        ])
    }

    /// Reads a TOML file. Relative paths in it count from the folder that it is in.
    pub fn read(path: &Path) -> Result<Self, ConfigError> {
        let error = |reason: String| ConfigError { path: path.into(), reason };
        let text = std::fs::read_to_string(path).map_err(|cause| error(cause.to_string()))?;
        let mut config: Self = toml::from_str(&text).map_err(|cause| error(cause.to_string()))?;
        config.check_values().map_err(error)?;
        let optional = [&mut config.module_cache, &mut config.attempt_trace].into_iter().flatten();
        for named in [&mut config.dir, &mut config.credential].into_iter().chain(optional) {
            *named = path.with_file_name("").join(&named);
        }
        Ok(config)
    }
}
