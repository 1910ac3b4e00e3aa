//! Makes one node's configuration: from a template, its address, and any `--set`.

use std::{
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    str::FromStr,
};

use anyhow::{Context as _, Result};
use kiln_node::Config;
use serde_json::json;

use super::folder::CREDENTIAL_FILE;

/// A node on another machine.
#[derive(Clone)]
pub struct Remote {
    name: String,
    host: String,
    port: u16,
}

impl FromStr for Remote {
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

impl Remote {
    /// `like`, with this node's name and addresses.
    pub fn config(&self, like: &Config) -> Config {
        let any = if self.host.starts_with('[') {
            Ipv6Addr::UNSPECIFIED.into()
        } else {
            Ipv4Addr::UNSPECIFIED.into()
        };
        Config {
            name: self.name.clone(),
            machine: self.host.clone(),
            listen: SocketAddr::new(any, self.port),
            advertise: Some(format!("{}:{}", self.host, self.port)),
            ..like.clone()
        }
    }
}

/// One `--set`.
#[derive(Clone)]
pub struct Setting {
    /// Whom it is for, if not for all.
    pub node: Option<String>,
    field: String,
    value: toml::Value,
}

impl FromStr for Setting {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (target, value) = text.split_once('=').ok_or("give [NODE:]FIELD=VALUE")?;
        let (node, field) =
            target.split_once(':').map_or((None, target), |(n, f)| (Some(n.into()), f));
        Ok(Self {
            node,
            field: field.into(),
            value: value.parse().unwrap_or_else(|_| value.into()),
        })
    }
}

/// `config`, changed by those of `settings` that are meant for it.
pub fn apply(settings: &[Setting], config: &Config) -> Result<Config> {
    let mut fields = toml::Value::try_from(config)?;
    for Setting { node, field, value } in settings {
        if node.as_ref().is_none_or(|node| *node == config.name) {
            let mut place = &mut fields;
            for key in field.split('.') {
                let table =
                    place.as_table_mut().with_context(|| format!("cannot set `{field}`"))?;
                place = table.entry(key).or_insert(toml::Table::new().into());
            }
            *place = value.clone();
        }
    }
    fields.try_into().context("a --set does not fit a node's configuration")
}

/// What nodes have in common, with its state beside its configuration. The rest is filled in later.
pub fn template(slots: u32, memory_bytes: u64, disk_bytes: u64) -> Result<Config> {
    // Going through serde gives every other field its default.
    Ok(serde_json::from_value(json!({
        "name": "", "machine": "", "listen": "0.0.0.0:0", "contacts": [], "shards": 0,
        "dir": "data", "credential": CREDENTIAL_FILE,
        "slots": slots, "memory_bytes": memory_bytes, "disk_bytes": disk_bytes,
    }))?)
}
