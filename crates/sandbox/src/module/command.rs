//! Decides whether a core module is a WASI preview 1 command, and if not says why.

use kiln_types::Refusal;
use kiln_wasi::{FUNCTIONS, MODULE, ParamType};
use wasmparser::{
    FuncType, Parser, Payload, ValType,
    types::{EntityType, TypesRef},
};

use super::bad_module;

/// The outer error is for a module that cannot be parsed.
pub(super) fn check_imports(wasm: &[u8]) -> wasmparser::Result<Result<(), Refusal>> {
    let mut unknown = Vec::new();
    for payload in Parser::new(0).parse_all(wasm) {
        if let Payload::ImportSection(imports) = payload? {
            for import in imports.into_imports() {
                let wasmparser::Import { module, name, .. } = import?;
                if module != MODULE || FUNCTIONS.iter().all(|known| known.name != name) {
                    unknown.push((module, name));
                }
            }
        }
    }
    Ok(match unknown.first() {
        None => Ok(()),
        Some(_) if unknown.contains(&("wasi", "thread-spawn")) => Err(bad_module(
            "it needs threads, and a task has only one; build it for wasm32-wasip1, without them",
        )),
        Some((module, name)) => Err(bad_module(format!(
            "it imports `{name}` from `{module}`, and a command gets only `{MODULE}`; \
             build it for wasm32-wasip1"
        ))),
    })
}

/// Checks the types of a valid module's imports, and that it exports what a command must.
pub(super) fn check_types(types: TypesRef) -> Result<(), Refusal> {
    let has_type = |entity, wanted: FuncType| matches!(entity, EntityType::Func(id) if *types[id].unwrap_func() == wanted);
    for (_, name, entity) in types.core_imports().into_iter().flatten() {
        let fits = FUNCTIONS.iter().find(|known| known.name == name).is_some_and(|known| {
            let params = known.params.iter().map(|param| match param {
                ParamType::I32 => ValType::I32,
                ParamType::I64 => ValType::I64,
            });
            has_type(entity, FuncType::new(params, known.returns().then_some(ValType::I32)))
        });
        if !fits {
            return Err(bad_module(format!("it imports `{name}` with another type than WASI's")));
        }
    }
    let export = |wanted| {
        types.core_exports()?.find_map(|(name, entity)| (name == wanted).then_some(entity))
    };
    if !export("_start").is_some_and(|entity| has_type(entity, FuncType::new([], []))) {
        return Err(bad_module(
            "it is a core WebAssembly module with no `_start`, so neither a WASI command nor a \
             component; `kiln build` makes a component of a project",
        ));
    }
    let calls_wasi = types.core_imports().is_some_and(|mut imports| imports.next().is_some());
    match export("memory") {
        Some(EntityType::Memory(_)) => Ok(()),
        _ if !calls_wasi => Ok(()),
        _ => Err(bad_module("it does not export `memory`, as a WASI command must")),
    }
}
