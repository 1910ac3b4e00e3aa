//! Turns a task's core module into a component, with its WASI calls sent through `sdk/wit/kiln.wit`.
//!
//! The adapter does no work of its own. It passes each call's number and arguments to the host,
//! with the first and last bytes of memory, and the host answers as it would a WASI command.

use kiln_wasi::{FUNCTIONS, Function, MAX_PARAMS, MODULE, ParamType};
use wit_component::{ComponentEncoder, StringEncoding, embed_component_metadata};
use wit_parser::Resolve;

use crate::{Error, WIT};

/// Wraps a core module that was linked with the bindings of `kiln.wit`.
pub fn component(core: &[u8]) -> Result<Vec<u8>, Error> {
    ComponentEncoder::default()
        .validate(true)
        .module(core)
        .and_then(|encoder| encoder.adapter(MODULE, &adapter()))
        .and_then(|mut encoder| encoder.encode())
        .map_err(|error| Error::NotAComponent { reason: format!("{error:#}") })
}

/// The module and name of the first import that neither `kiln.wit` nor WASI provides.
pub(crate) fn unknown_import(core: &[u8]) -> Option<(String, String)> {
    let sections = wasmparser::Parser::new(0).parse_all(core).filter_map(|payload| match payload {
        Ok(wasmparser::Payload::ImportSection(imports)) => Some(imports),
        _ => None,
    });
    let mut imports = sections.flat_map(|section| section.into_imports().flatten());
    let unknown = imports.find(|it| it.module != MODULE && !it.module.starts_with("kiln:"))?;
    Some((unknown.module.into(), unknown.name.into()))
}

fn adapter() -> Vec<u8> {
    const BUILT_IN: &str = "the boundary is part of this program, and tests build against it";
    let mut resolve = Resolve::new();
    let package = resolve.push_str("kiln.wit", WIT).expect(BUILT_IN);
    let world = resolve.select_world(&[package], Some("wasi-adapter")).expect(BUILT_IN);
    let host = resolve.id_of(resolve.packages[package].interfaces["host"]).expect(BUILT_IN);
    let mut wasm = wat::parse_str(adapter_text(&host)).expect(BUILT_IN);
    embed_component_metadata(&mut wasm, &resolve, world, StringEncoding::UTF8).expect(BUILT_IN);
    wasm
}

fn adapter_text(host: &str) -> String {
    let args = "i64 ".repeat(MAX_PARAMS);
    let functions: String = FUNCTIONS.iter().enumerate().map(forwarder).collect();
    format!(
        r#"(module
            (import "env" "memory" (memory 0))
            (import "{host}" "wasi" (func $wasi (param i32 {args} i32 i32 i32 i32) (result i32)))
            {functions})"#
    )
}

fn forwarder((number, function): (usize, &Function)) -> String {
    let mut params = String::new();
    let mut args = String::new();
    for index in 0..MAX_PARAMS {
        let (param, arg) = match function.params.get(index) {
            Some(ParamType::I32) => ("i32 ", format!("(i64.extend_i32_u (local.get {index}))")),
            Some(ParamType::I64) => ("i64 ", format!("(local.get {index})")),
            None => ("", "(i64.const 0)".into()),
        };
        params += param;
        args += &arg;
    }
    let (result, end) = if function.returns() { ("(result i32)", "") } else { ("", "unreachable") };
    // With 4 GiB of memory the shift wraps to zero, and the subtraction wraps back.
    let last_byte = "(i32.sub (i32.shl (memory.size) (i32.const 16)) (i32.const 1))";
    format!(
        r#"(func (export "{}") (param {params}) {result}
            (call $wasi (i32.const {number}) {args}
                (i32.const 0) (i32.const 1) {last_byte} (i32.const 1))
            {end})"#,
        function.name
    )
}
