//! What is checked before a node starts, beyond the text of its configuration.

use std::net::{SocketAddr, ToSocketAddrs};

use anyhow::{Context as _, Result, ensure};
use kiln_net::{Credential, Role};

use crate::{Config, folder};

/// Fails as starting would, unless that is over a port or a folder in use. It changes nothing.
pub fn check(config: &Config) -> Result<()> {
    Checked::of(config).map(drop)
}

/// What a configuration names outside itself.
pub(crate) struct Checked {
    pub(crate) credential: Credential,
    pub(crate) advertise: Option<SocketAddr>,
    pub(crate) contacts: Vec<SocketAddr>,
}

impl Checked {
    pub(crate) fn of(config: &Config) -> Result<Self> {
        let credential = Credential::load(&config.credential)?;
        let (holder, path) = (credential.holder(), config.credential.display());
        let has_expired = credential.certified().identity.time_left().is_zero();
        ensure!(!has_expired, "`credential`: {path} has expired; run `kiln cluster renew` on it");
        ensure!(holder.role == Role::Node, "`credential`: {path} is a person's, not a node's");
        ensure!(
            holder.name == config.name,
            "`credential`: {path} is for `{}`, not `{}`",
            holder.name,
            config.name
        );
        folder::check_format(&config.dir)?;
        let advertise =
            config.advertise.as_deref().map(resolve).transpose().context("`advertise`")?;
        // A machine that was retired may have left DNS too.
        let warn = |error: &anyhow::Error| tracing::warn!(%error, "skipping a contact");
        let contacts = config.contacts.iter().filter_map(|it| resolve(it).inspect_err(warn).ok());
        let contacts = Vec::from_iter(contacts);
        ensure!(!contacts.is_empty(), "`contacts`: none is a known host and port");
        Ok(Self { credential, advertise, contacts })
    }
}

fn resolve(host_and_port: &str) -> Result<SocketAddr> {
    let found = host_and_port.to_socket_addrs().ok().and_then(|mut all| all.next());
    found.with_context(|| format!("`{host_and_port}` is not a known host and port"))
}
