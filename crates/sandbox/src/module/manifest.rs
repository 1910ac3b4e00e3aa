//! Reads the `kiln.entrypoints` sections, where a module declares its entrypoints in JSON.

use std::{collections::BTreeSet, time::Duration};

use kiln_types::{Cap, Entrypoint, Limits, Manifest, Options, Param, Refusal};
use serde::Deserialize;

use super::bad_module;
use crate::guest::{LABEL_RULE, are_valid_labels};

pub(super) const SECTION: &str = "kiln.entrypoints";
const MAX_SECTION_BYTES: usize = 1 << 20;
const MAX_NAME_BYTES: usize = 128;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Declared {
    name: String,
    #[serde(default)]
    params: Vec<Param>,
    #[serde(default)]
    caps: Vec<Cap>,
    #[serde(default)]
    grants: Vec<Cap>,
    #[serde(default)]
    labels: BTreeSet<String>,
    #[serde(default)]
    cache: bool,
    #[serde(default)]
    retries: u32,
    memory_bytes: Option<u64>,
    time_ms: Option<u64>,
    log_bytes: Option<u64>,
    live_children: Option<u32>,
}

/// `sections` is all of them, joined.
pub(super) fn parse(sections: &[u8]) -> Result<Manifest, Refusal> {
    if sections.len() > MAX_SECTION_BYTES {
        return Err(bad_module("its list of entrypoints is over 1 MiB"));
    }
    let unreadable = |error| bad_module(format!("its list of entrypoints is unreadable: {error}"));
    let mut entrypoints = serde_json::Deserializer::from_slice(sections)
        .into_iter()
        .map(|declared| entrypoint(declared.map_err(unreadable)?))
        .collect::<Result<Vec<_>, _>>()?;
    entrypoints.sort_by(|a, b| a.name.cmp(&b.name));
    if let Some(pair) = entrypoints.windows(2).find(|pair| pair[0].name == pair[1].name) {
        return Err(bad_module(format!("it has two entrypoints called `{}`", pair[0].name)));
    }
    if entrypoints.is_empty() {
        return Err(bad_module("it declares no entrypoint with `#[kiln::task]`"));
    }
    Ok(Manifest { entrypoints })
}

fn entrypoint(declared: Declared) -> Result<Entrypoint, Refusal> {
    let Declared { name, params, labels, cache, retries, .. } = declared;
    if name.is_empty() || name.len() > MAX_NAME_BYTES {
        return Err(bad_module(format!("an entrypoint's name takes 1 to {MAX_NAME_BYTES} bytes")));
    }
    if !are_valid_labels(&labels) {
        return Err(bad_module(format!("`{name}`: {LABEL_RULE}")));
    }
    let usual = Limits::default();
    let limits = Limits {
        memory_bytes: declared.memory_bytes.unwrap_or(usual.memory_bytes),
        time: declared.time_ms.map_or(usual.time, Duration::from_millis),
        log_bytes: declared.log_bytes.unwrap_or(usual.log_bytes),
        live_children: declared.live_children.unwrap_or(usual.live_children),
    };
    Ok(Entrypoint {
        name,
        params,
        caps: declared.caps.into_iter().collect(),
        grants: declared.grants.into_iter().collect(),
        options: Options { limits, labels, retries, cache },
    })
}
