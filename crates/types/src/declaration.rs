//! An entrypoint as its author declares it, in the JSON that `docs/sdk.md` describes.

use std::{collections::BTreeSet, time::Duration};

use serde::Deserialize;

use crate::{Cap, Entrypoint, Limits, MAX_ENTRYPOINT_BYTES, Options, Param, manifest::COMMAND};

/// Room for the longest name, and for as many labels as a task may have.
const MAX_TEXT_BYTES: usize = 16 << 10;

/// One object of a `kiln.entrypoints` section, or what a call of an interpreter gives for a name.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Declaration {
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

impl Declaration {
    /// Reads the declaration in a call of an interpreter, or says what is wrong with it.
    pub fn parse(text: &str) -> Result<Self, String> {
        if text.len() > MAX_TEXT_BYTES {
            return Err(format!("a task's declaration may take {MAX_TEXT_BYTES} bytes"));
        }
        serde_json::from_str(text).map_err(|error| {
            // The error may quote all of the text.
            format!(
                "a call of an interpreter must declare its task in JSON: {:.200}",
                error.to_string()
            )
        })
    }

    /// The name of the entrypoint that a call asks for, whether it gave a name or a declaration.
    pub fn name_in(called: &str) -> String {
        Self::parse(called).map_or_else(|_| called.into(), |declared| declared.name)
    }

    /// Fills in what was left out, or says why the name is not allowed.
    pub fn into_entrypoint(self) -> Result<Entrypoint, String> {
        let Self { name, params, labels, cache, retries, .. } = self;
        if name.is_empty() || name.len() > MAX_ENTRYPOINT_BYTES {
            return Err(format!("an entrypoint's name takes 1 to {MAX_ENTRYPOINT_BYTES} bytes"));
        }
        if name == COMMAND {
            return Err("an entrypoint cannot be called `*`, which marks a WASI command".into());
        }
        let usual = Limits::default();
        let limits = Limits {
            memory_bytes: self.memory_bytes.unwrap_or(usual.memory_bytes),
            time: self.time_ms.map_or(usual.time, Duration::from_millis),
            log_bytes: self.log_bytes.unwrap_or(usual.log_bytes),
            write_bytes: self.write_bytes.unwrap_or(usual.write_bytes),
            live_children: self.live_children.unwrap_or(usual.live_children),
        };
        Ok(Entrypoint {
            name,
            params,
            caps: self.caps.into_iter().collect(),
            grants: self.grants.into_iter().collect(),
            options: Options { limits, labels, retries, cache },
        })
    }
}
