//! What is checked before a node starts, beyond the text of its configuration.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use anyhow::{Context as _, Result, ensure};
use kiln_net::{Credential, Role};

use super::{belonging::Belonging, contacts::addresses_of, data_dir, home::Home};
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
    pub(super) home: Home,
    pub(crate) listen: SocketAddr,
    pub(crate) advertise: Option<SocketAddr>,
    pub(crate) contacts: Vec<SocketAddr>,
}

impl ResolvedConfig {
    pub(crate) fn of(config: &NodeConfig) -> Result<Self> {
        let resolved = Self::anywhere(config)?;
        resolved.home.check(resolved.address())?;
        Ok(resolved)
    }

    /// The address that others use, unless its port is left to the system.
    pub(super) fn address(&self) -> SocketAddr {
        self.advertise.unwrap_or(self.listen)
    }

    /// As [`Self::of`], but the folder may belong at another address.
    pub(super) fn anywhere(config: &NodeConfig) -> Result<Self> {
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
        let advertised =
            config.advertise.as_deref().map(resolve).transpose().context("`advertise`")?;
        let (listen, advertise) = pair_up(config.listen, &advertised.unwrap_or_default());
        // A machine that was retired may have left DNS too.
        let warn = |error: &anyhow::Error| tracing::warn!(%error, "skipping a contact");
        let contacts = config.contacts.iter().filter_map(|it| resolve(it).inspect_err(warn).ok());
        let contacts = Vec::from_iter(contacts.flatten());
        ensure!(!contacts.is_empty(), "`contacts`: none is a known host and port");
        let home = Home::read(config, belonging.has_joined())?;
        Ok(Self { credential, belonging, home, listen, advertise, contacts })
    }
}

fn resolve(host_and_port: &str) -> Result<Vec<SocketAddr>> {
    let found = addresses_of(host_and_port);
    ensure!(!found.is_empty(), "`{host_and_port}` is not a known host and port");
    Ok(found)
}

/// Where to listen, and which of its name's addresses to advertise, so that the two agree. A plan
/// has every named host listen at 0.0.0.0, although the name may be known only in IPv6.
fn pair_up(listen: SocketAddr, named: &[SocketAddr]) -> (SocketAddr, Option<SocketAddr>) {
    let misfit = |it: &&SocketAddr| (it.ip() != listen.ip(), it.is_ipv4() != listen.is_ipv4());
    match named.iter().min_by_key(misfit).copied() {
        Some(only) if only.is_ipv6() && listen.ip() == Ipv4Addr::UNSPECIFIED => {
            ((Ipv6Addr::UNSPECIFIED, listen.port()).into(), Some(only))
        }
        best => (listen, best),
    }
}

#[test]
fn a_node_advertises_an_address_that_it_listens_at() {
    let [any4, any6, four, six] =
        ["0.0.0.0:1", "[::]:1", "127.0.0.1:1", "[::1]:1"].map(|it| it.parse().unwrap());
    assert_eq!(pair_up(any4, &[six, four]), (any4, Some(four)));
    assert_eq!(pair_up(six, &[four, six]), (six, Some(six)));
    assert_eq!(pair_up(any4, &[six]), (any6, Some(six)));
}
