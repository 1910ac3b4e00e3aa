//! Reads the `kiln.entrypoints` sections, where a module declares its entrypoints in JSON.

use kiln_types::{Declaration, EmbeddedModule, Entrypoint, Manifest, Refusal};

use super::bad_module;
use crate::guest::{LABEL_RULE, are_valid_labels};

pub(super) const SECTION: &str = "kiln.entrypoints";
const MAX_SECTION_BYTES: usize = 1 << 20;
/// The number is limited because the refusal of an unknown entrypoint lists them all.
const MAX_ENTRYPOINTS: usize = 1024;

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

fn entrypoint(declared: Declaration) -> Result<Entrypoint, Refusal> {
    let entrypoint = declared.into_entrypoint().map_err(bad_module)?;
    if !are_valid_labels(&entrypoint.options.labels) {
        return Err(bad_module(format!("`{}`: {LABEL_RULE}", entrypoint.name)));
    }
    Ok(entrypoint)
}
