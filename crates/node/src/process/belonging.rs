//! What a node's folder belongs to: which cluster, which node, and which shards.
//!
//! A configuration can be wrong, and a cluster's folder can be an old backup. So a node records what
//! it learns from each shard's first leader, and from then on works for no other. Each fact is the
//! name of an empty file, so that damage to the disk cannot change it.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context as _, Result, ensure};
use futures::future::join_all;
use kiln_consensus::Replicas;
use kiln_net::Credential;
use kiln_protocol::Leaders;
use kiln_shard::ShardEntry;
use kiln_types::{ShardId, ShardIdentity};
use tokio::{task::spawn_blocking, time::sleep};

use crate::NodeConfig;

const CLUSTER_PREFIX: &str = "cluster-";
const NODE_PREFIX: &str = "node-";
const TRANSIENT_MARK: &str = "transient";
const RETRY_EVERY: Duration = Duration::from_secs(10);

pub(crate) struct Belonging {
    dir: PathBuf,
    /// The files that name the cluster and the node, and say whether that is transient.
    owner: Vec<String>,
    shards: Vec<(ShardId, ShardIdentity)>,
}

impl Belonging {
    /// Reads what the folder records, and fails if the configuration or the credential disagrees.
    pub(crate) fn check(config: &NodeConfig, credential: &Credential) -> Result<Self> {
        let (dir, cluster) = (config.dir.display(), format!("{:016x}", credential.cluster_id()));
        let (mut shards, marks) = (Vec::new(), read_marks(&config.dir)?);
        let was_transient = marks.iter().any(|it| it == TRANSIENT_MARK);
        for mark in marks {
            if let Some(found) = mark.strip_prefix(CLUSTER_PREFIX) {
                ensure!(
                    found == cluster,
                    "`dir`: {dir} belongs to another cluster; use an empty folder"
                );
            } else if let Some(found) = mark.strip_prefix(NODE_PREFIX) {
                ensure!(
                    found == config.name,
                    "`dir`: {dir} belongs to the node `{found}`; use an empty folder"
                );
            }
            shards.extend(parse_shard_mark(&mark));
        }
        for &(_, ShardIdentity { shard_count: theirs, .. }) in &shards {
            let ours = config.shards;
            ensure!(
                theirs == ours,
                "the cluster of {dir} has {theirs} shards, and this side's `shards` is {ours}"
            );
        }
        // Its copies would stop counting at once, and its replicas would never be moved.
        ensure!(
            shards.is_empty() || was_transient == config.transient,
            "`transient`: the node in {dir} joined with `{was_transient}`; to change that, drain it \
             as it was, stop it, empty its folder and undrain it"
        );
        let mut owner =
            vec![format!("{CLUSTER_PREFIX}{cluster}"), format!("{NODE_PREFIX}{}", config.name)];
        owner.extend(config.transient.then(|| TRANSIENT_MARK.into()));
        Ok(Self { dir: config.dir.clone(), owner, shards })
    }

    /// Whether the node has worked for its cluster with this folder.
    pub(super) fn has_joined(&self) -> bool {
        !self.shards.is_empty()
    }

    /// Binds the node to the shards that it has recorded. The returned future does the same for each
    /// other shard, and records it, once that has a leader. Call this before the node serves.
    pub(crate) fn bind(
        self,
        leaders: Leaders,
        replicas: Replicas<ShardEntry>,
    ) -> impl Future<Output = ()> {
        for &(shard, identity) in &self.shards {
            leaders.belong_to(shard, identity);
            replicas.belong_to(shard, identity);
        }
        async move {
            let is_new = |shard: &ShardId| self.shards.iter().all(|(known, _)| known != shard);
            let new = ShardId::all(leaders.shard_count()).filter(is_new);
            join_all(Vec::from_iter(new.map(|it| self.record(it, &leaders, &replicas)))).await;
        }
    }

    async fn record(&self, shard: ShardId, leaders: &Leaders, replicas: &Replicas<ShardEntry>) {
        let first = leaders.watch(shard).wait_for(Option::is_some).await.map(|it| *it);
        let Ok(Some(leader)) = first else { return };
        replicas.belong_to(shard, leader.identity);
        // A node with a full or failing disk can still compute.
        loop {
            let (dir, mut marks) = (self.dir.clone(), self.owner.clone());
            marks.push(shard_mark(shard, leader.identity));
            match spawn_blocking(move || write_marks(&dir, &marks)).await {
                Ok(Err(error)) => tracing::debug!(%error, "cannot note the shard's identity"),
                _ => return,
            }
            sleep(RETRY_EVERY).await;
        }
    }
}

fn shard_mark(shard: ShardId, ShardIdentity { shard_count, origin }: ShardIdentity) -> String {
    format!("shard-{shard}-of-{shard_count}-{origin:016x}")
}

fn parse_shard_mark(mark: &str) -> Option<(ShardId, ShardIdentity)> {
    let (shard, rest) = mark.strip_prefix("shard-")?.split_once("-of-")?;
    let (shard_count, origin) = rest.split_once('-')?;
    let (shard_count, origin) = (shard_count.parse().ok()?, u64::from_str_radix(origin, 16).ok()?);
    Some((ShardId(shard.parse().ok()?), ShardIdentity { shard_count, origin }))
}

/// The names of the empty files in `dir`. A folder that cannot be listed may be anybody's.
pub(super) fn read_marks(dir: &Path) -> Result<Vec<String>> {
    let read = || -> io::Result<_> {
        let mut marks = Vec::new();
        for entry in fs::read_dir(dir)? {
            let entry = entry?;
            match entry.metadata() {
                Ok(it) if it.is_file() && it.len() == 0 => {
                    marks.extend(entry.file_name().into_string())
                }
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(marks)
    };
    match read() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        marks => marks.with_context(|| format!("`dir`: cannot use {}", dir.display())),
    }
}

pub(super) fn write_marks(dir: &Path, marks: &[String]) -> io::Result<()> {
    marks.iter().try_for_each(|mark| File::create(dir.join(mark)).map(drop))?;
    File::open(dir)?.sync_all()
}

#[test]
fn a_folder_that_cannot_be_listed_is_not_taken_for_an_empty_one() {
    assert!(read_marks(Path::new("/dev/null")).is_err());
    assert_eq!(read_marks(Path::new("/no/such/folder")).ok(), Some(Vec::new()));
}
