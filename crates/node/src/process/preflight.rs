//! What is checked before a node starts, beyond the text of its configuration.

use std::net::{SocketAddr, ToSocketAddrs};

use anyhow::{Context as _, Result, ensure};
use kiln_net::{Credential, Role};

use super::{belonging::Belonging, data_dir};
use crate::NodeConfig;

/// Fails if a node could not start with `config`. It changes nothing, and does not check whether
/// the port or the folder is in use.
pub fn check(config: &NodeConfig) -> Result<()> {
    ResolvedConfig::of(config).map(drop)
}

/// The credential and the addresses that a configuration refers to, loaded and resolved.
pub(crate) struct ResolvedConfig {
    pub(crate) credential: Credential,
    pub(crate) belonging: Belonging,
    pub(crate) advertise: Option<SocketAddr>,
    pub(crate) contacts: Vec<SocketAddr>,
}

impl ResolvedConfig {
    pub(crate) fn of(config: &NodeConfig) -> Result<Self> {
        let credential = Credential::load(&config.credential)?;
        let (holder, path) = (credential.holder(), config.credential.display());
        credential.verify().with_context(|| format!("`credential`: {path}"))?;
        let has_expired = credential.identity().time_left().is_zero();
        ensure!(!has_expired, "`credential`: {path} has expired; run `kiln cluster renew` on it");
        ensure!(holder.role == Role::Node, "`credential`: {path} is a person's, not a node's");
        ensure!(
            holder.name == config.name,
            "`credential`: {path} is for `{}`, not `{}`",
            holder.name,
            config.name
        );
        data_dir::check_format(&config.dir)?;
        let belonging = Belonging::check(config, &credential)?;
        let advertise =
            config.advertise.as_deref().map(resolve).transpose().context("`advertise`")?;
        // A machine that was retired may have left DNS too.
        let warn = |error: &anyhow::Error| tracing::warn!(%error, "skipping a contact");
        let contacts = config.contacts.iter().filter_map(|it| resolve(it).inspect_err(warn).ok());
        let contacts = Vec::from_iter(contacts);
        ensure!(!contacts.is_empty(), "`contacts`: none is a known host and port");
        Ok(Self { credential, belonging, advertise, contacts })
    }
}

fn resolve(host_and_port: &str) -> Result<SocketAddr> {
    let found = host_and_port.to_socket_addrs().ok().and_then(|mut all| all.next());
    found.with_context(|| format!("`{host_and_port}` is not a known host and port"))
}
