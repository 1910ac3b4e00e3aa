//! `cluster.json`, which tells clients and scripts where a cluster is.

use std::{
    net::{SocketAddr, ToSocketAddrs},
    path::{Path, PathBuf},
};

use kiln_net::{Authority, Credential, NetError, Role};
use serde::{Deserialize, Serialize};

use crate::Error;

/// The environment variable that names a cluster's folder.
pub const CLUSTER_VARIABLE: &str = "KILN_CLUSTER";
/// The environment variable that names a credential to use in place of the cluster file's.
pub const CREDENTIAL_VARIABLE: &str = "KILN_CREDENTIAL";
/// The authority's key, which only the folder where the cluster was made has.
pub const AUTHORITY_FILE: &str = "authority.pem";

/// What `cluster.json` holds. It has no secrets.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterFile {
    /// For each shard, the names of the nodes that it is bootstrapped on.
    pub shards: Vec<Vec<String>>,
    /// Set once every shard is bootstrapped. Until then no client uses the cluster, and afterwards
    /// it is never bootstrapped again.
    #[serde(rename = "founded")]
    pub bootstrapped: bool,
    /// The `host:port` of a few nodes, of which one must be up.
    pub contacts: Vec<String>,
    /// The credential that clients use, from the cluster's folder.
    pub credential: PathBuf,
    /// The nodes that were configured from this folder.
    pub nodes: Vec<NodeEntry>,
}

/// One node in a [`ClusterFile`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeEntry {
    /// Its name.
    pub name: String,
    /// The `host:port` that it is reached at.
    pub address: String,
    /// Its configuration file.
    pub config: PathBuf,
    /// Where it keeps its state, if it is on this machine.
    pub dir: Option<PathBuf>,
    /// The process that `kiln cluster up` last saw running it.
    pub pid: Option<u32>,
}

impl ClusterFile {
    /// Where the file of the cluster in `dir` is.
    pub fn path(dir: &Path) -> PathBuf {
        dir.join("cluster.json")
    }

    /// Reads the file of the cluster in `dir`.
    pub fn read(dir: &Path) -> Result<Self, Error> {
        let path = Self::path(dir);
        let error = |reason: String| Error::BadClusterFile { path: path.clone(), reason };
        let text = std::fs::read(&path).map_err(|cause| error(cause.to_string()))?;
        let text = kiln_types::saved_text(&text).map_err(|cause| error(cause.to_string()))?;
        serde_json::from_str(text).map_err(|cause| error(cause.to_string()))
    }

    /// Where the contacts are now. One that has left DNS, as a retired machine may, is skipped.
    pub fn contact_addresses(&self) -> Vec<SocketAddr> {
        self.contacts.iter().flat_map(|contact| addresses_of(contact)).collect()
    }

    /// The credential at `named`, or else that of the folder `dir`. The folder's own operator, or
    /// any if it has none, is [endorsed](Authority::endorse) if the authority's key is there too.
    pub fn credential(&self, dir: &Path, named: Option<&Path>) -> Result<Credential, Error> {
        let own = dir.join(&self.credential);
        let credential = Credential::load(named.unwrap_or(&own))?;
        let endorse = || {
            let authority = std::fs::read(dir.join(AUTHORITY_FILE)).ok()?;
            let holder = credential.holder();
            let is_own =
                named.is_none() || !own.exists() || Credential::load(&own).ok()?.holder() == holder;
            (is_own && holder.role == Role::Operator).then_some(())?;
            Authority::from_pem(kiln_types::saved_text(&authority).ok()?)
                .ok()?
                .endorse(&credential)
                .ok()
        };
        Ok(endorse().unwrap_or(credential))
    }
}

/// Every address that a `host:port` stands for. Those of IPv4 come first, since that is where a node
/// listens unless it is told otherwise. It may block while it asks DNS.
pub fn addresses_of(address: &str) -> Vec<SocketAddr> {
    let mut found = address.to_socket_addrs().map(Vec::from_iter).unwrap_or_default();
    found.sort_by_key(SocketAddr::is_ipv6);
    found
}

/// The first of [`addresses_of`].
pub fn resolve(address: &str) -> Result<SocketAddr, Error> {
    let found = addresses_of(address).first().copied();
    found.ok_or_else(|| {
        NetError::Unreachable(format!("`{address}` is not a known host:port")).into()
    })
}
