//! The folder that holds a cluster's keys, configurations and, for a local cluster, its nodes.
//!
//! ```text
//! cluster.json                 where the cluster is
//! authority.pem                signs credentials; no node needs it
//! operator.pem                 what the commands use
//! config/NAME/node.toml        with credential.pem, all that a node needs to start
//! first-node.toml              what new nodes start from, once the first node has been removed
//! nodes/NAME/  logs/NAME.log   a local node's state and its log
//! modules/                     compiled modules, which local nodes share
//! ```

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, ensure};
use kiln_client::{AUTHORITY_FILE, ClusterFile};
use kiln_net::{Authority, Identity, Role};
use kiln_node::{NodeConfig, write_private};
use kiln_types::FIRST_OPERATOR;

pub const OPERATOR_FILE: &str = "operator.pem";
pub const CREDENTIAL_FILE: &str = "credential.pem";
const FIRST_NODE_FILE: &str = "first-node.toml";

/// An open cluster folder. Unless it is only to be read, it holds a lock, so no other
/// `kiln cluster` command can change the folder.
pub struct ClusterFolder {
    path: PathBuf,
    _lock: Option<File>,
}

impl ClusterFolder {
    /// Opens a folder that need not hold a cluster yet.
    pub fn create(path: &Path) -> Result<Self> {
        let lock = || {
            fs::create_dir_all(path)?;
            let lock = File::open(path)?;
            lock.lock()?;
            anyhow::Ok(Self { path: path.canonicalize()?, _lock: Some(lock) })
        };
        lock().with_context(|| format!("cannot use the folder {}", path.display()))
    }

    pub fn open(path: &Path) -> Result<Self> {
        ClusterFile::read(path)?;
        Self::create(path)
    }

    /// Opens it without waiting for other commands, which replace each file in one step. Those may
    /// themselves be waiting for the cluster.
    pub fn open_to_read(path: &Path) -> Result<Self> {
        ClusterFile::read(path)?;
        Ok(Self { path: path.canonicalize()?, _lock: None })
    }

    /// Like [`Self::open_to_read`], but it waits for another forced recovery.
    pub fn open_to_recover(path: &Path) -> Result<Self> {
        let folder = Self::open_to_read(path)?;
        let lock = File::open(ClusterFile::path(path))?;
        lock.lock()?;
        Ok(Self { _lock: Some(lock), ..folder })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn has_cluster(&self) -> bool {
        ClusterFile::path(&self.path).exists()
    }

    pub fn config(&self, name: &str) -> PathBuf {
        self.path.join("config").join(name).join("node.toml")
    }

    /// The configuration that was planned for the first node, unless this is a user's folder.
    pub fn first_config(&self, file: &ClusterFile) -> Option<PathBuf> {
        let kept = Some(self.path.join(FIRST_NODE_FILE)).filter(|it| it.exists());
        kept.or_else(|| Some(self.config(&file.nodes.first()?.name)))
    }

    /// Keeps [`Self::first_config`] for later nodes, if it is that of one of `removed`.
    pub fn keep_first_config(&self, file: &ClusterFile, removed: &[String]) -> Result<()> {
        let first = self
            .first_config(file)
            .filter(|it| removed.iter().any(|name| self.config(name) == *it));
        match first.and_then(|path| fs::read_to_string(path).ok()) {
            Some(text) => write_private(&self.path.join(FIRST_NODE_FILE), &text),
            None => Ok(()),
        }
    }

    pub fn log(&self, name: &str) -> PathBuf {
        self.path.join("logs").join(format!("{name}.log"))
    }

    pub fn read(&self) -> Result<ClusterFile> {
        Ok(ClusterFile::read(&self.path)?)
    }

    /// Replaces `cluster.json` durably: if `bootstrapped` were forgotten, a shard might be bootstrapped twice.
    pub fn write(&self, file: &ClusterFile) -> Result<()> {
        write_private(&ClusterFile::path(&self.path), &serde_json::to_string_pretty(file)?)
    }

    /// The authority for a new cluster. It refuses a folder that has one, which nothing could replace.
    pub fn new_authority(&self) -> Result<Authority> {
        let path = self.path.join(AUTHORITY_FILE);
        ensure!(
            !path.exists(),
            "{} is a cluster's key, though its cluster.json is missing; restore that, or use \
             another folder, or delete the key if no node was ever started with it",
            path.display()
        );
        Ok(Authority::generate()?)
    }

    /// Saves a new cluster's authority, and its first operator's credential.
    pub fn write_keys(&self, authority: &Authority) -> Result<()> {
        let operator = Identity::new(FIRST_OPERATOR, Role::Operator)?;
        let operator = authority.issue_for(&operator.lasting(Some(Identity::NODE_LASTS)))?;
        write_private(&self.path.join(OPERATOR_FILE), operator.pem())?;
        write_private(&self.path.join(AUTHORITY_FILE), &authority.to_pem())
    }

    pub fn authority(&self) -> Result<Authority> {
        let path = self.path.join(AUTHORITY_FILE);
        let hint =
            || format!("cannot read {}; run this where the cluster was made", path.display());
        Ok(Authority::from_pem(&fs::read_to_string(&path).with_context(hint)?)?)
    }

    /// Writes a node's configuration and a new credential for it.
    pub fn write_node(
        &self,
        authority: &Authority,
        node: &Identity,
        config: &NodeConfig,
    ) -> Result<()> {
        config.check_values().map_err(|reason| anyhow!("for {}, {reason}", config.name))?;
        let credential = authority.issue_for(node)?;
        let path = self.config(&config.name);
        write_private(&path.with_file_name(CREDENTIAL_FILE), credential.pem())?;
        write_private(&path, &toml::to_string(config)?)
    }
}
