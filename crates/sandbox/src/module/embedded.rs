//! Finds the modules that a component carries, each in a custom section called `kiln.module.NAME`.
//!
//! They are only located and hashed here. Each is inspected by itself when one of its tasks is spawned.

use std::collections::BTreeMap;

use kiln_types::{EmbeddedModule, MAX_ENTRYPOINT_BYTES, Refusal};
use wasmparser::{BinaryReader, Parser};

use super::bad_module;

const SECTION_PREFIX: &str = "kiln.module.";
/// The most embedded modules at all depths together. A module that is embedded in several others
/// counts once for each.
const MAX_MODULES: usize = 256;
/// The deepest nesting. A byte is hashed once for each module that contains it, so this bounds the
/// time taken.
const MAX_DEPTH: usize = 8;
const HEADER_BYTES: usize = 8;
const CUSTOM_SECTION_ID: u8 = 0;

/// A module's bytes, and where they begin in the outermost module.
#[derive(Clone, Copy)]
struct Located<'a> {
    wasm: &'a [u8],
    offset_bytes: usize,
}

/// All the modules inside `wasm`, at any depth, in order of name.
pub(super) fn list(wasm: &[u8]) -> Result<Vec<EmbeddedModule>, Refusal> {
    let mut found = Vec::new();
    find(Located { wasm, offset_bytes: 0 }, 0, &mut found)?;
    let mut by_name = BTreeMap::new();
    for (name, module) in found {
        if by_name.entry(name).or_insert(module).wasm != module.wasm {
            return Err(bad_module(format!("it embeds two different modules called `{name}`")));
        }
    }
    let describe = |(name, Located { wasm, offset_bytes }): (&str, _)| {
        let handle = kiln_format::blob_handle(wasm).map_err(bad_module)?;
        Ok(EmbeddedModule { name: name.into(), offset_bytes: offset_bytes as u64, handle })
    };
    by_name.into_iter().map(describe).collect()
}

fn find<'a>(
    outer: Located<'a>,
    depth: usize,
    found: &mut Vec<(&'a str, Located<'a>)>,
) -> Result<(), Refusal> {
    if !Parser::is_component(outer.wasm) {
        return Ok(());
    }
    let malformed = |error| bad_module(format!("an embedded module is malformed: {error}"));
    let mut sections = BinaryReader::new(outer.wasm, outer.offset_bytes);
    sections.read_bytes(HEADER_BYTES).map_err(malformed)?;
    while !sections.eof() {
        let Some((name, inner)) = next_section(&mut sections).map_err(malformed)? else { continue };
        if name.is_empty() || name.len() > MAX_ENTRYPOINT_BYTES || name.contains(':') {
            return Err(bad_module(format!(
                "an embedded module's name takes 1 to {MAX_ENTRYPOINT_BYTES} bytes, with no colon"
            )));
        }
        if found.len() == MAX_MODULES || depth == MAX_DEPTH {
            return Err(bad_module(format!(
                "it may embed only {MAX_MODULES} modules, nested {MAX_DEPTH} deep"
            )));
        }
        found.push((name, inner));
        find(inner, depth + 1, found)?;
    }
    Ok(())
}

/// Reads one section, and gives the module in it if it holds one.
fn next_section<'a>(
    sections: &mut BinaryReader<'a>,
) -> wasmparser::Result<Option<(&'a str, Located<'a>)>> {
    let id = sections.read_u8()?;
    let mut section = sections.read_reader()?;
    if id != CUSTOM_SECTION_ID {
        return Ok(None);
    }
    let Some(name) = section.read_string()?.strip_prefix(SECTION_PREFIX) else { return Ok(None) };
    let offset_bytes = section.original_position();
    let wasm = section.read_bytes(section.bytes_remaining())?;
    Ok(Some((name, Located { wasm, offset_bytes })))
}

#[cfg(test)]
mod tests {
    use wasm_encoder::{Component, CustomSection};

    use super::*;

    fn carrying(modules: &[(&str, &[u8])]) -> Vec<u8> {
        let mut component = Component::new();
        for &(name, wasm) in modules {
            let name = format!("{SECTION_PREFIX}{name}").into();
            component.section(&CustomSection { name, data: wasm.into() });
        }
        component.finish()
    }

    #[test]
    fn each_module_is_listed_once_with_its_own_bytes() {
        let middle = carrying(&[("leaf", b"the leaf")]);
        let outer = carrying(&[("right", &middle), ("left", &middle)]);
        let bytes =
            |it: &EmbeddedModule| &outer[it.range().start as usize..it.range().end as usize];
        let listed = list(&outer).unwrap();
        let listed: Vec<_> = listed.iter().map(|it| (it.name.as_str(), bytes(it))).collect();
        assert_eq!(listed, [("leaf", &b"the leaf"[..]), ("left", &middle), ("right", &middle)]);
    }

    #[test]
    fn what_is_unbounded_ambiguous_or_cut_short_is_refused() {
        let nested =
            |depth| (0..depth).fold(vec![], |inner, n| carrying(&[(&format!("m{n}"), &inner)]));
        let many = |count| carrying(&vec![("same", &b""[..]); count]);
        assert!(list(&nested(MAX_DEPTH)).is_ok() && list(&many(MAX_MODULES)).is_ok());
        let whole = carrying(&[("leaf", b"the leaf")]);
        for (wasm, reason) in [
            (nested(MAX_DEPTH + 1), "8 deep"),
            (many(MAX_MODULES + 1), "256 modules"),
            (carrying(&[("leaf", b"another"), ("middle", &whole)]), "two different"),
            (carrying(&[("a::b", b"")]), "no colon"),
            (carrying(&[("cut", &whole[..whole.len() - 1])]), "malformed"),
        ] {
            let refusal = list(&wasm).unwrap_err().to_string();
            assert!(refusal.contains(reason), "{refusal}");
        }
    }
}
