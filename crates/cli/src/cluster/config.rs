//! Makes one node's configuration: from a template, its address, and any `--set`.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    str::FromStr,
};

use anyhow::{Context as _, Result};
use kiln_node::NodeConfig;
use serde_json::json;

use super::folder::CREDENTIAL_FILE;

/// A node on another machine.
#[derive(Clone)]
pub struct RemoteNode {
    name: String,
    host: String,
    port: u16,
}

impl FromStr for RemoteNode {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (name, address) = text.split_once('=')?;
            let (host, port) = address.rsplit_once(':')?;
            Some(Self { name: name.into(), host: host.into(), port: port.parse().ok()? })
        };
        parse().ok_or("give NAME=HOST:PORT")
    }
}

impl RemoteNode {
    pub fn is_on_loopback(&self) -> bool {
        self.host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    }

    /// Returns a copy of `like` with this node's name and addresses.
    pub fn config(&self, like: &NodeConfig) -> NodeConfig {
        let any = if self.host.starts_with('[') {
            Ipv6Addr::UNSPECIFIED.into()
        } else {
            Ipv4Addr::UNSPECIFIED.into()
        };
        NodeConfig {
            name: self.name.clone(),
            machine: self.host.clone(),
            listen: SocketAddr::new(any, self.port),
            advertise: Some(format!("{}:{}", self.host, self.port)),
            ..like.clone()
        }
    }
}

/// One `--set` flag, which overrides a field of a node's configuration.
#[derive(Clone)]
pub struct ConfigOverride {
    /// The node that it applies to, or `None` for all nodes.
    pub node: Option<String>,
    field: String,
    value: toml::Value,
}

impl FromStr for ConfigOverride {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (target, value) = text.split_once('=').ok_or("give [NODE:]FIELD=VALUE")?;
        let (node, field) =
            target.split_once(':').map_or((None, target), |(n, f)| (Some(n.into()), f));
        if field == "alone" {
            return Err("Kiln sets `alone` itself, since it has a node confirm data with one copy");
        }
        if field == "shards" {
            return Err("use --shards, since every node must have the same number");
        }
        Ok(Self {
            node,
            field: field.into(),
            value: value.parse().unwrap_or_else(|_| value.into()),
        })
    }
}

/// Returns `config` with the `settings` that apply to its node.
pub fn apply(settings: &[ConfigOverride], config: &NodeConfig) -> Result<NodeConfig> {
    let mut fields = toml::Value::try_from(config)?;
    for ConfigOverride { node, field, value } in settings {
        if node.as_ref().is_none_or(|node| *node == config.name) {
            let mut target_field = &mut fields;
            for key in field.split('.') {
                let table =
                    target_field.as_table_mut().with_context(|| format!("cannot set `{field}`"))?;
                target_field = table.entry(key).or_insert(toml::Table::new().into());
            }
            *target_field = value.clone();
        }
    }
    fields.try_into().context("a --set does not fit a node's configuration")
}

/// The configuration that all nodes start from. A node's data folder is beside its configuration
/// file. The caller fills in the name, the addresses and the shards.
pub fn template(slots: u32, memory_bytes: u64, disk_bytes: u64) -> Result<NodeConfig> {
    // Going through serde gives every other field its default.
    Ok(serde_json::from_value(json!({
        "name": "", "machine": "", "listen": "0.0.0.0:0", "contacts": [], "shards": 0,
        "dir": "data", "credential": CREDENTIAL_FILE,
        "slots": slots, "memory_bytes": memory_bytes, "disk_bytes": disk_bytes,
    }))?)
}
