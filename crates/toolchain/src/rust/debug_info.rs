//! Adjusts what the linker leaves in a core module for backtraces.

use wasm_encoder::{Module, NameMap, NameSection, RawSection};
use wasmparser::{KnownCustom, Name, NameSectionReader, Parser, Payload, Result};

/// Makes the module's names the same in every build, and drops its DWARF unless `is_wanted`. The
/// standard library comes with DWARF even if the project asks for none.
pub(super) fn normalise(core: &[u8], is_wanted: bool) -> Result<Vec<u8>> {
    let mut module = Module::new();
    for payload in Parser::new(0).parse_all(core) {
        let payload = payload?;
        if let Payload::CustomSection(section) = &payload {
            if !is_wanted && section.name().starts_with(".debug_") {
                continue;
            }
            if let KnownCustom::Name(names) = section.as_known() {
                module.section(&stable_function_names(names)?);
                continue;
            }
        }
        if let Some((id, range)) = payload.as_section() {
            module.section(&RawSection { id, data: &core[range] });
        }
    }
    Ok(module.finish())
}

/// LLVM ends some names with `.llvm.` and a hash. With debug information, an incremental build's
/// hashes depend on which edits came before it, so equal sources would share no results.
fn stable_function_names(names: NameSectionReader) -> Result<NameSection> {
    let mut stable = NameMap::new();
    for subsection in names {
        let Name::Function(functions) = subsection? else { continue };
        for function in functions {
            let function = function?;
            let name = function.name.split_once(".llvm.").map_or(function.name, |(name, _)| name);
            stable.append(function.index, name);
        }
    }
    let mut section = NameSection::new();
    section.functions(&stable);
    Ok(section)
}
