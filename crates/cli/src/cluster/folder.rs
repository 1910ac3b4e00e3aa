//! The folder that holds a cluster's keys, configurations and, for a local cluster, its nodes.
//!
//! ```text
//! cluster.json                 where the cluster is
//! authority.pem                signs credentials; no node needs it
//! operator.pem                 what the commands use
//! config/NAME/node.toml        with credential.pem, all that a node needs to start
//! first-node.toml              what new nodes start from, once the first node has been removed
//! removed/NAME.1/              the configuration and the revoked credential of a removed node
//! name-changes.jsonl           who was added or revoked from here, in case shard 0 loses that
//! awaits-names                 a forced recovery has yet to give those changes to shard 0
//! awaits-restore               only `kiln cluster restore` may bootstrap the shards
//! unfinished-files             lists what an interrupted command may have written
//! nodes/NAME/  logs/NAME.log   a local node's state and its log
//! modules/                     compiled modules, which local nodes share
//! ```

use std::{
    collections::BTreeSet,
    fs::{self, File},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, ensure};
use kiln_client::{AUTHORITY_FILE, ClusterFile};
use kiln_net::{Authority, Credential, Identity, Role};
use kiln_node::{NodeConfig, write_private};
use kiln_types::FIRST_OPERATOR;

pub const OPERATOR_FILE: &str = "operator.pem";
pub const CREDENTIAL_FILE: &str = "credential.pem";
const FIRST_NODE_FILE: &str = "first-node.toml";
const AWAITS_RESTORE_FILE: &str = "awaits-restore";
const AWAITS_NAMES_FILE: &str = "awaits-names";
const UNFINISHED_FILE: &str = "unfinished-files";

/// Whether anything is at `path`, even a symlink that leads nowhere.
pub fn is_taken(path: &Path) -> bool {
    path.symlink_metadata().is_ok()
}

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

    pub fn awaits_restore(&self) -> bool {
        self.path.join(AWAITS_RESTORE_FILE).exists()
    }

    pub fn await_restore(&self) -> Result<()> {
        write_private(&self.path.join(AWAITS_RESTORE_FILE), "")
    }

    pub fn end_wait_for_restore(&self) -> Result<()> {
        if self.awaits_restore() {
            Ok(fs::remove_file(self.path.join(AWAITS_RESTORE_FILE))?)
        } else {
            Ok(())
        }
    }

    pub fn awaits_names(&self) -> bool {
        self.path.join(AWAITS_NAMES_FILE).exists()
    }

    pub fn set_awaits_names(&self, awaits: bool) -> Result<()> {
        let path = self.path.join(AWAITS_NAMES_FILE);
        if awaits { write_private(&path, "") } else { Ok(fs::remove_file(path)?) }
    }

    /// The authority and the operator's credential for a new cluster, which are those of the one that it
    /// `replaces`, if any. It refuses a folder that has an authority, which nothing could replace.
    pub fn new_keys(&self, replaces: Option<&Self>) -> Result<(Authority, Credential)> {
        let path = self.path.join(AUTHORITY_FILE);
        ensure!(
            !path.exists(),
            "{} is a cluster's key, though its cluster.json is missing; restore that, or use \
             another folder, or delete the key if no node was ever started with it",
            path.display()
        );
        if let Some(old) = replaces {
            return Ok((
                old.authority()?,
                Credential::load(&old.path.join(old.read()?.credential))?,
            ));
        }
        let (authority, operator) =
            (Authority::generate()?, Identity::new(FIRST_OPERATOR, Role::Operator)?);
        let operator = authority.issue_for(&operator.lasting(Some(Identity::NODE_LASTS)))?;
        Ok((authority, operator))
    }

    /// What [`Self::write_node`] writes.
    pub fn node_files(&self, name: &str) -> [PathBuf; 2] {
        [self.config(name).with_file_name(CREDENTIAL_FILE), self.config(name)]
    }

    /// Has `write` make `paths`, and refuses if one of them exists. They are listed until it has
    /// succeeded, so that a command that failed or was interrupted can replace what it left.
    pub fn write_new(&self, paths: &[PathBuf], write: impl FnOnce() -> Result<()>) -> Result<()> {
        let list = self.path.join(UNFINISHED_FILE);
        let mut own = BTreeSet::<PathBuf>::new();
        if is_taken(&list) {
            own = serde_json::from_slice(&fs::read(&list)?).with_context(|| in_the_way(&list))?;
        }
        for path in paths {
            let is_new = own.insert(path.strip_prefix(&self.path).unwrap_or(path).into());
            ensure!(!(is_new && is_taken(path)), in_the_way(path));
        }
        write_private(&list, &serde_json::to_string(&own)?)?;
        write()?;
        Ok(fs::remove_file(list)?)
    }

    /// Frees the name of a removed node. Its configuration may have been edited by hand, so that is
    /// kept too, and whatever else is beside it stays where it is.
    pub fn set_node_aside(&self, name: &str) -> Result<()> {
        let mut places = (1..u32::MAX).map(|it| self.path.join(format!("removed/{name}.{it}")));
        let place = places.find(|it| !is_taken(it)).context("no name is free")?;
        fs::create_dir_all(&place)?;
        let [credential, _] = self.node_files(name);
        if let Ok(own) = Credential::load(&credential) {
            _ = fs::remove_file(kiln_node::revocations_beside(&credential, own.cluster_id()));
        }
        for path in self.node_files(name).iter().filter(|it| is_taken(it)) {
            fs::rename(path, place.join(path.file_name().unwrap_or_default()))?;
        }
        _ = fs::remove_file(self.config(name).with_extension("lock"));
        _ = fs::remove_dir(self.config(name).with_file_name(""));
        Ok(())
    }

    /// Saves a new cluster's authority, and its first operator's credential.
    pub fn write_keys(&self, authority: &Authority, operator: &Credential) -> Result<()> {
        write_private(&self.path.join(OPERATOR_FILE), operator.pem())?;
        write_private(&self.path.join(AUTHORITY_FILE), &authority.to_pem())
    }

    pub fn authority(&self) -> Result<Authority> {
        let path = self.path.join(AUTHORITY_FILE);
        let hint =
            || format!("cannot read {}; run this where the cluster was made", path.display());
        let bytes = fs::read(&path).with_context(hint)?;
        let text = kiln_types::saved_text(&bytes).with_context(|| path.display().to_string())?;
        Ok(Authority::from_pem(text)?)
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
        let [credential_path, config_path] = self.node_files(&config.name);
        write_private(&credential_path, credential.pem())?;
        write_private(&config_path, &toml::to_string(config)?)
    }
}

fn in_the_way(path: &Path) -> String {
    format!("{} would be overwritten; move it away, or use another folder", path.display())
}
