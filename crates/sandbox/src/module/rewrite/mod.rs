//! Rewrites a valid module so that it never runs for long between two epoch checks (promise 4).
//!
//! Wasmtime checks the epoch only as a function, a loop or a bulk operation begins. That leaves two
//! gaps of seconds or more, which this closes without changing what the module computes.
//! - One `memory.fill` or `memory.copy` can cover 4 GiB. Each becomes a call to a function in
//!   `bulk.wat`, which works in pieces.
//! - Code with no loop or call can be megabytes long, and returning from a deep recursion runs the
//!   end of a function thousands of times over. `gaps` finds where an empty loop must be added.
//!
//! Capturing a backtrace copies a function's name for each frame, also without a check. So a name
//! section that contains an extremely long name is removed.
//!
//! New types and functions go after the module's own, so no index changes. Instructions do move, and
//! `offsets` says where to.

mod gaps;
mod offsets;
#[cfg(test)]
mod tests;

use std::sync::LazyLock;

use wasm_encoder::{Encode, Instruction, SectionId};
use wasmparser::{
    BinaryReader, CodeSectionReader, FunctionBody, ImportSectionReader, Name, NameSectionReader,
    Operator, Parser, Payload, Result, TypeRef,
};

use self::gaps::GapAnalysis;
pub(super) use self::offsets::instruction_offsets;

const HEADER_BYTES: usize = 8;
/// The ids of the sections that hold a core module and a nested component.
const NESTED_IN_COMPONENT: [u8; 2] = [1, 4];
/// `(loop)`, for which Wasmtime emits one epoch check.
const EPOCH_CHECK: [u8; 3] = [0x03, 0x40, 0x0b];
/// `(func (param i32 i32 i32))`.
const BULK_TYPE: [u8; 6] = [0x60, 3, 0x7f, 0x7f, 0x7f, 0];
/// An operation whose length is a constant up to this is left alone, and Wasmtime may inline it.
const MAX_CONSTANT_BYTES: u32 = 128;
/// Real mangled names reach a few kilobytes.
const MAX_NAME_BYTES: usize = 64 << 10;

/// The encoded bodies of `$fill` and `$copy`.
static BULK_FUNCTIONS: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let wasm = wat::parse_str(include_str!("bulk.wat")).expect("the tests parse it");
    let mut bodies = Vec::new();
    for payload in Parser::new(0).parse_all(&wasm) {
        if let Ok(Payload::CodeSectionEntry(body)) = payload {
            body.as_bytes().encode(&mut bodies);
        }
    }
    bodies
});

struct Section {
    id: u8,
    bytes: Vec<u8>,
}

/// `wasm` is a component or a core module.
pub(super) fn rewrite(wasm: &[u8]) -> Result<Vec<u8>> {
    let mut reader = BinaryReader::new(wasm, 0);
    let mut rewritten = reader.read_bytes(HEADER_BYTES)?.to_vec();
    let mut sections = Vec::new();
    while !reader.eof() {
        let id = reader.read_u8()?;
        let len = reader.read_var_u32()?;
        let bytes = reader.read_bytes(len as usize)?;
        let is_nested = Parser::is_component(wasm) && NESTED_IN_COMPONENT.contains(&id);
        sections
            .push(Section { id, bytes: if is_nested { rewrite(bytes)? } else { bytes.into() } });
    }
    if Parser::is_core_wasm(wasm) {
        sections.retain(|section| section.has_only_short_names().unwrap_or(false));
        rewrite_core(&mut sections)?;
    }
    for Section { id, bytes } in sections {
        rewritten.push(id);
        bytes.encode(&mut rewritten);
    }
    Ok(rewritten)
}

fn rewrite_core(sections: &mut [Section]) -> Result<()> {
    let find = |id: SectionId| sections.iter().position(|section| section.id == id as u8);
    let imports = find(SectionId::Import).map(|at| count_imported_functions(&sections[at].bytes));
    let [Some(types), Some(functions), Some(code)] =
        [SectionId::Type, SectionId::Function, SectionId::Code].map(find)
    else {
        return Ok(());
    };
    let bodies = CodeSectionReader::new(BinaryReader::new(&sections[code].bytes, 0))?;
    let fill_index = imports.transpose()?.unwrap_or(0) + bodies.count();
    let mut rewritten = encoded(bodies.count());
    let mut uses_bulk = false;
    for body in bodies {
        rewrite_function(&body?, fill_index, &mut uses_bulk)?.encode(&mut rewritten);
    }
    sections[code].bytes = rewritten;
    // A module that does not use them may have no memory for them to refer to.
    if uses_bulk {
        let type_index = sections[types].append(1, &BULK_TYPE)?;
        sections[functions].append(2, &encoded(type_index).repeat(2))?;
        sections[code].append(2, &BULK_FUNCTIONS)?;
    }
    Ok(())
}

fn count_imported_functions(section: &[u8]) -> Result<u32> {
    let mut imports = ImportSectionReader::new(BinaryReader::new(section, 0))?.into_imports();
    imports.try_fold(0, |count, it| Ok(count + u32::from(matches!(it?.ty, TypeRef::Func(_)))))
}

/// Rewrites one function's body. `fill_index` is the index of `$fill`, and `$copy` follows it.
fn rewrite_function(body: &FunctionBody, fill_index: u32, uses_bulk: &mut bool) -> Result<Vec<u8>> {
    let mut operators = body.get_operators_reader()?;
    let start = body.range().start;
    let bytes = |from: usize, to: usize| &body.as_bytes()[from - start..to - start];
    let mut rewritten = bytes(start, operators.original_position()).to_vec();
    let mut gaps = GapAnalysis::new();
    let mut is_after_small_constant = false;
    while !operators.eof() {
        let (operator, offset) = operators.read_with_offset()?;
        let encoding = bytes(offset, operators.original_position());
        let replacement = match operator {
            _ if is_after_small_constant => None,
            Operator::MemoryFill { .. } => Some(fill_index),
            Operator::MemoryCopy { .. } => Some(fill_index + 1),
            _ => None,
        };
        is_after_small_constant =
            matches!(operator, Operator::I32Const { value } if value as u32 <= MAX_CONSTANT_BYTES);
        if let Some(function_index) = replacement {
            *uses_bulk = true;
            gaps.note_call();
            Instruction::Call(function_index).encode(&mut rewritten);
            continue;
        }
        if gaps.needs_check_before(&operator, encoding)? {
            rewritten.extend(EPOCH_CHECK);
        }
        rewritten.extend(encoding);
    }
    Ok(rewritten)
}

impl Section {
    /// Whether the names that it gives to the module and its functions, if any, are all short.
    fn has_only_short_names(&self) -> Result<bool> {
        let mut reader = BinaryReader::new(&self.bytes, 0);
        if self.id != SectionId::Custom as u8 || reader.read_string()? != "name" {
            return Ok(true);
        }
        let mut longest_bytes = 0;
        for names in NameSectionReader::new(reader) {
            match names? {
                Name::Module { name, .. } => longest_bytes = longest_bytes.max(name.len()),
                Name::Function(names) => {
                    for naming in names {
                        longest_bytes = longest_bytes.max(naming?.name.len());
                    }
                }
                _ => {}
            }
        }
        Ok(longest_bytes <= MAX_NAME_BYTES)
    }

    /// Adds `count` encoded items to a section that is a list. Gives the index of the first.
    fn append(&mut self, count: u32, items: &[u8]) -> Result<u32> {
        let mut reader = BinaryReader::new(&self.bytes, 0);
        let old_count = reader.read_var_u32()?;
        let old_items = &self.bytes[reader.current_position()..];
        self.bytes = [&encoded(old_count + count), old_items, items].concat();
        Ok(old_count)
    }
}

fn encoded(number: u32) -> Vec<u8> {
    let mut bytes = Vec::new();
    number.encode(&mut bytes);
    bytes
}
