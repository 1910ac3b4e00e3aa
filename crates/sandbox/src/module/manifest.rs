//! Reads the `kiln.entrypoints` sections, where a module declares its entrypoints in JSON.

use std::{collections::BTreeSet, time::Duration};

use kiln_types::{
    Cap, EmbeddedModule, Entrypoint, Limits, MAX_ENTRYPOINT_BYTES, Manifest, Options, Param,
    Refusal,
};
use serde::Deserialize;

use super::bad_module;
use crate::guest::{LABEL_RULE, are_valid_labels};

pub(super) const SECTION: &str = "kiln.entrypoints";
const MAX_SECTION_BYTES: usize = 1 << 20;
/// The number is limited because the refusal of an unknown entrypoint lists them all.
const MAX_ENTRYPOINTS: usize = 1024;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DeclaredEntrypoint {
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
    write_bytes: Option<u64>,
    live_children: Option<u32>,
}

/// Parses the manifest. `sections` is the concatenation of all the module's `kiln.entrypoints`
/// sections.
pub(super) fn parse(sections: &[u8], modules: Vec<EmbeddedModule>) -> Result<Manifest, Refusal> {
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
    if entrypoints.len() > MAX_ENTRYPOINTS {
        return Err(bad_module(format!("it has over {MAX_ENTRYPOINTS} entrypoints")));
    }
    if entrypoints.is_empty() && modules.is_empty() {
        return Err(bad_module("it declares no entrypoint with `#[kiln::task]`"));
    }
    Ok(Manifest { entrypoints, modules, ..Manifest::default() })
}

/// Roughly what a manifest takes up in memory.
pub(super) fn size_bytes(manifest: &Manifest) -> u64 {
    let of_entrypoint = |Entrypoint { name, params, options, .. }: &Entrypoint| {
        let of_params = params.iter().flat_map(|param| [&param.name, &param.shape]);
        let texts = of_params.chain(&options.labels).chain([name]);
        size_of::<Entrypoint>() + texts.map(|text| size_of::<String>() + text.len()).sum::<usize>()
    };
    let modules = manifest.modules.iter().map(|it| size_of::<EmbeddedModule>() + it.name.len());
    manifest.entrypoints.iter().map(of_entrypoint).chain(modules).sum::<usize>() as u64
}

fn entrypoint(declared: DeclaredEntrypoint) -> Result<Entrypoint, Refusal> {
    let DeclaredEntrypoint { name, params, labels, cache, retries, .. } = declared;
    if name.is_empty() || name.len() > MAX_ENTRYPOINT_BYTES {
        return Err(bad_module(format!(
            "an entrypoint's name takes 1 to {MAX_ENTRYPOINT_BYTES} bytes"
        )));
    }
    if name == "*" {
        return Err(bad_module("an entrypoint cannot be called `*`, which marks a WASI command"));
    }
    if !are_valid_labels(&labels) {
        return Err(bad_module(format!("`{name}`: {LABEL_RULE}")));
    }
    let usual = Limits::default();
    let limits = Limits {
        memory_bytes: declared.memory_bytes.unwrap_or(usual.memory_bytes),
        time: declared.time_ms.map_or(usual.time, Duration::from_millis),
        log_bytes: declared.log_bytes.unwrap_or(usual.log_bytes),
        write_bytes: declared.write_bytes.unwrap_or(usual.write_bytes),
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
