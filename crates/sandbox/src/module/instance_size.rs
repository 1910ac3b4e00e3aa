//! Estimates the memory that Wasmtime keeps for each guest of a module. Wasmtime's resource limiter
//! does not see it, and a small module can demand megabytes by instantiating its core modules many
//! times.

use wasmparser::{ComponentInstance, ElementItems, Instance, Parser, Payload, Result};

use crate::engine::MAX_CORE_INSTANCES;

/// An upper bound on what an instance keeps for one import, export, global, segment or element.
const ITEM_BYTES: u64 = 48;

/// Estimates the size by assuming that every instance is of the largest core module. `wasm` has
/// been validated.
pub(super) fn instance_bytes(wasm: &[u8]) -> Result<u64> {
    let mut items = 0;
    let mut most_items = 0;
    let mut instances = 0;
    for payload in Parser::new(0).parse_all(wasm) {
        match payload? {
            Payload::Version { .. } => items = 0,
            Payload::ImportSection(imports) => items += imports.into_imports().count() as u64,
            Payload::ExportSection(exports) => items += u64::from(exports.count()),
            Payload::GlobalSection(globals) => items += u64::from(globals.count()),
            Payload::DataSection(segments) => items += u64::from(segments.count()),
            Payload::ElementSection(segments) => {
                for segment in segments {
                    items += 1 + u64::from(match segment?.items {
                        ElementItems::Functions(functions) => functions.count(),
                        ElementItems::Expressions(_, expressions) => expressions.count(),
                    });
                }
            }
            Payload::InstanceSection(section) => {
                let is_new = |it: &Result<_>| matches!(it, Ok(Instance::Instantiate { .. }));
                instances += section.into_iter().filter(is_new).count() as u64;
            }
            // Each instance of an inner component repeats its core instances.
            Payload::ComponentInstanceSection(section) => {
                let is_new =
                    |it: Result<_>| matches!(it, Ok(ComponentInstance::Instantiate { .. }));
                if section.into_iter().any(is_new) {
                    instances += u64::from(MAX_CORE_INSTANCES);
                }
            }
            _ => {}
        }
        most_items = most_items.max(items);
    }
    Ok(ITEM_BYTES * most_items * instances.clamp(1, MAX_CORE_INSTANCES.into()))
}
