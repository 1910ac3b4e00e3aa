//! Decides, without compiling it, whether a module can run here, and if not says why.

use std::{collections::BTreeSet, sync::LazyLock};

use kiln_types::{Manifest, OldTimers, Refusal};
use kiln_wasi::{FUNCTIONS, MODULE};
use wasmparser::{
    CanonicalFunction::{Lift, Lower},
    Parser, Payload, Validator,
};
use wit_parser::{Resolve, WorldId};

use super::{bad_module, command, embedded, instance_size::instance_bytes, manifest};
use crate::{
    MAX_MEMORY_BYTES, MAX_MODULE_BYTES,
    engine::{FEATURES, MAX_TABLE_ELEMENTS, MAX_TABLES},
    guest::HOST_INTERFACE,
};

const REBUILD: &str = "rebuild a project after `kiln new --sdk-only`, and build a program for \
    wasm32-wasip1";

static WORLD: LazyLock<(Resolve, WorldId)> = LazyLock::new(|| {
    let mut resolve = Resolve::new();
    let package = resolve.push_str("kiln.wit", include_str!("../../../../sdk/wit/kiln.wit"));
    let world = package.and_then(|package| resolve.select_world(&[package], Some("module")));
    (resolve, world.expect("the bindings were generated from the same file"))
});

pub(crate) fn inspect(wasm: &[u8]) -> Result<Manifest, Refusal> {
    check_size(wasm.len() as u64)?;
    if !Parser::is_core_wasm(wasm) && !Parser::is_component(wasm) {
        return Err(bad_module("it is not WebAssembly, and a native executable cannot run here"));
    }
    let malformed = |error| bad_module(format!("it is malformed: {error}"));
    if Parser::is_core_wasm(wasm) {
        // Check the imports first. A program that needs threads would also fail validation, but
        // with a less helpful message.
        command::check_imports(wasm).map_err(malformed)??;
    }
    let types = Validator::new_with_features(FEATURES).validate_all(wasm).map_err(malformed)?;
    let summary = ModuleSummary::of(wasm).map_err(malformed)?;
    summary.check()?;
    let instance_bytes = instance_bytes(wasm).map_err(malformed)?;
    let wasi_imports = summary.wasi_imports.iter().map(|&name| name.into()).collect();
    if Parser::is_core_wasm(wasm) {
        command::check_types(types.as_ref())?;
        return Ok(Manifest { instance_bytes, wasi_imports, ..Manifest::of_command() });
    }
    let (resolve, world) = &*WORLD;
    wit_component::targets(resolve, *world, wasm).map_err(|error| {
        // The first line names a wrapper that the check makes, and the last an offset in it.
        let cause = error.root_cause().to_string();
        let cause = cause.split(" (at offset").next().unwrap_or_default();
        let cause: Vec<_> = cause.lines().skip(1).collect();
        bad_module(format!("it does not fit {HOST_INTERFACE}: {}; {REBUILD}", cause.join(": ")))
    })?;
    let declared = manifest::parse(&summary.entrypoints, embedded::list(wasm)?)?;
    Ok(Manifest { instance_bytes, wasi_imports, old_timers: summary.old_timers(), ..declared })
}

pub(super) fn check_size(size_bytes: u64) -> Result<(), Refusal> {
    if size_bytes > MAX_MODULE_BYTES {
        Err(bad_module(format!("it is over {} MiB", MAX_MODULE_BYTES >> 20)))
    } else {
        Ok(())
    }
}

fn contains(bytes: &[u8], text: &str) -> bool {
    memchr::memmem::find(bytes, text.as_bytes()).is_some()
}

/// What one pass over a valid module finds.
#[derive(Default)]
struct ModuleSummary<'a> {
    interfaces: Vec<&'a str>,
    memory_pages: Vec<u64>,
    table_lens: Vec<u64>,
    entrypoints: Vec<u8>,
    has_built_ins: bool,
    wasi_imports: BTreeSet<&'a str>,
    host_imports: BTreeSet<&'a str>,
    has_rust_bindings: bool,
    has_ordered_races: bool,
    has_shared_futures: bool,
}

impl<'a> ModuleSummary<'a> {
    fn of(wasm: &'a [u8]) -> wasmparser::Result<Self> {
        let mut summary = Self::default();
        let mut depth = 0;
        for payload in Parser::new(0).parse_all(wasm) {
            match payload? {
                Payload::Version { .. } => depth += 1,
                Payload::End(_) => depth -= 1,
                Payload::ComponentImportSection(imports) if depth == 1 => {
                    for import in imports {
                        let import = import?;
                        if !matches!(import.ty, wasmparser::ComponentTypeRef::Type(_)) {
                            summary.interfaces.push(import.name.name);
                        }
                    }
                }
                Payload::ComponentCanonicalSection(functions) => {
                    for function in functions {
                        summary.has_built_ins |= !matches!(function?, Lift { .. } | Lower { .. });
                    }
                }
                Payload::MemorySection(memories) => {
                    for memory in memories {
                        summary.memory_pages.push(memory?.initial);
                    }
                }
                Payload::TableSection(tables) => {
                    for table in tables {
                        summary.table_lens.push(table?.ty.initial);
                    }
                }
                Payload::ImportSection(imports) => {
                    for import in imports.into_imports() {
                        let wasmparser::Import { module, name, .. } = import?;
                        if module == MODULE && FUNCTIONS.iter().any(|known| known.name == name) {
                            summary.wasi_imports.insert(name);
                        } else if module == HOST_INTERFACE {
                            summary.host_imports.insert(name);
                        }
                    }
                }
                Payload::CustomSection(section) => {
                    summary.note_custom(section.name(), section.data())
                }
                Payload::DataSection(segments) => {
                    for segment in segments {
                        // Its panics name their source file.
                        summary.has_shared_futures |= contains(segment?.data, "future/shared.rs");
                    }
                }
                _ => {}
            }
        }
        Ok(summary)
    }

    fn note_custom(&mut self, name: &str, data: &[u8]) {
        match name {
            manifest::SECTION => self.entrypoints.extend(data),
            "producers" => self.has_rust_bindings |= contains(data, "wit-bindgen-rust"),
            "kiln.ordered-races" => self.has_ordered_races = true,
            _ => {}
        }
    }

    fn old_timers(&self) -> Option<OldTimers> {
        // Every Rust SDK has called `forbid-reuse` as a timer fires, and nowhere else.
        let has_timers = self.has_rust_bindings && self.host_imports.contains("forbid-reuse");
        (has_timers && !self.has_ordered_races).then(|| {
            match self.host_imports.contains("start-timer") {
                true => OldTimers::Format13 { has_shared: self.has_shared_futures },
                false => OldTimers::Format12,
            }
        })
    }

    fn check(&self) -> Result<(), Refusal> {
        if let Some(unknown) = self.interfaces.iter().find(|&&name| name != HOST_INTERFACE) {
            return Err(bad_module(format!(
                "it imports `{unknown}`, and this cluster offers only `{HOST_INTERFACE}`; {REBUILD}"
            )));
        }
        // Wasmtime keeps a component's resources in tables that no limit on memory sees.
        if self.has_built_ins {
            return Err(bad_module("it uses resources, or other built-ins of the component model"));
        }
        let is_huge = |&pages: &u64| pages > MAX_MEMORY_BYTES >> 16;
        if self.memory_pages.len() > 1 || self.memory_pages.iter().any(is_huge) {
            let limit = MAX_MEMORY_BYTES >> 20;
            return Err(bad_module(format!("it may have only one memory, of up to {limit} MiB")));
        }
        let is_long = |&len: &u64| len > MAX_TABLE_ELEMENTS as u64;
        if self.table_lens.len() > MAX_TABLES as usize || self.table_lens.iter().any(is_long) {
            return Err(bad_module(format!(
                "it may have only {MAX_TABLES} tables, of up to {MAX_TABLE_ELEMENTS} elements"
            )));
        }
        Ok(())
    }
}
