//! Makes a [`LineTable`] from a module's DWARF. In a node, only the child process runs this.

use std::collections::HashMap;

use addr2line::{
    Context, Frame,
    gimli::{Dwarf, EndianSlice, LittleEndian},
};
use wasmparser::{FunctionBody, Parser, Payload};
use wasmtime::Result;

use super::rewrite::instruction_offsets;
use crate::{
    line_table::{LineRow, LineTable, MAX_INLINE_DEPTH, MAX_TABLE_BYTES, SourceLocation},
    text::readable_name,
};

type DwarfReader<'a> = EndianSlice<'a, LittleEndian>;

pub(super) fn has_debug_information(wasm: &[u8]) -> bool {
    core_modules(wasm).is_ok_and(|modules| modules.iter().any(CoreModule::has_lines))
}

/// DWARF describes the `original` module, but the `rewritten` one is what runs. The table is empty
/// if the DWARF is malformed or too large, since the module can run without it.
pub(super) fn line_table(original: &[u8], rewritten: &[u8]) -> LineTable {
    let mut builder = LineTableBuilder::default();
    let built = builder.add_all(original, rewritten);
    if built.is_ok() && builder.table.size_bytes() <= MAX_TABLE_BYTES {
        builder.table
    } else {
        LineTable::default()
    }
}

/// A core module, which may be inside a component.
#[derive(Default)]
struct CoreModule<'a> {
    /// DWARF's addresses count from here.
    code_offset_bytes: usize,
    functions: Vec<FunctionBody<'a>>,
    debug_sections: HashMap<&'a str, &'a [u8]>,
}

fn core_modules(wasm: &[u8]) -> Result<Vec<CoreModule<'_>>> {
    let mut modules = Vec::new();
    let mut current = CoreModule::default();
    for payload in Parser::new(0).parse_all(wasm) {
        match payload? {
            Payload::Version { .. } => current = CoreModule::default(),
            Payload::CodeSectionStart { range, .. } => current.code_offset_bytes = range.start,
            Payload::CodeSectionEntry(body) => current.functions.push(body),
            Payload::CustomSection(section) if section.name().starts_with(".debug_") => {
                current.debug_sections.insert(section.name(), section.data());
            }
            Payload::End(_) => modules.push(std::mem::take(&mut current)),
            _ => {}
        }
    }
    Ok(modules)
}

impl<'a> CoreModule<'a> {
    fn has_lines(&self) -> bool {
        self.debug_sections.contains_key(".debug_line")
    }

    fn parse_dwarf(&self) -> Result<Context<DwarfReader<'a>>> {
        let dwarf = Dwarf::load(|id| {
            let bytes = self.debug_sections.get(id.name()).copied().unwrap_or_default();
            Result::<_>::Ok(DwarfReader::new(bytes, LittleEndian))
        })?;
        Ok(Context::from_dwarf(dwarf)?)
    }
}

/// Builds a [`LineTable`], storing each location and each string only once.
#[derive(Default)]
struct LineTableBuilder {
    table: LineTable,
    locations: HashMap<SourceLocation, u32>,
    texts: HashMap<Vec<u8>, u32>,
}

impl LineTableBuilder {
    fn add_all(&mut self, original: &[u8], rewritten: &[u8]) -> Result<()> {
        let pairs = core_modules(original)?.into_iter().zip(core_modules(rewritten)?);
        for (before, after) in pairs.filter(|(before, _)| before.has_lines()) {
            let dwarf = before.parse_dwarf()?;
            for (old_body, new_body) in before.functions.iter().zip(&after.functions) {
                self.add_function(&dwarf, before.code_offset_bytes, old_body, new_body)?;
            }
        }
        Ok(())
    }

    fn add_function(
        &mut self,
        dwarf: &Context<DwarfReader>,
        code_offset_bytes: usize,
        before: &FunctionBody,
        after: &FunctionBody,
    ) -> Result<()> {
        let address_of = |offset_bytes: usize| (offset_bytes - code_offset_bytes) as u64;
        let start = address_of(before.range().start);
        let end = address_of(before.range().end);
        let mut lines = dwarf.find_location_range(start, end)?.peekable();
        if lines.peek().is_none() {
            return Ok(());
        }
        let offsets = instruction_offsets(before, after)?;
        for (address, _, _) in lines {
            let address = address.max(start);
            let index = offsets.partition_point(|moved| address_of(moved.before) < address);
            if let Some(moved) = offsets.get(index) {
                let location = self.add_inline_chain(dwarf, address)?;
                self.add_row(moved.after, location);
            }
        }
        self.add_row(after.range().end, None);
        Ok(())
    }

    fn add_row(&mut self, offset_bytes: usize, location: Option<u32>) {
        if self.table.rows.last().is_none_or(|last| last.location != location) {
            self.table.rows.push(LineRow { offset_bytes: offset_bytes as u32, location });
        }
    }

    /// Adds a location for each function that `address` is inside, and returns the innermost.
    fn add_inline_chain(
        &mut self,
        dwarf: &Context<DwarfReader>,
        address: u64,
    ) -> Result<Option<u32>> {
        let mut found = dwarf.find_frames(address).skip_all_loads()?;
        let mut frames = Vec::new();
        while let Some(frame) = found.next()? {
            frames.push(frame);
        }
        let mut innermost = None;
        for frame in frames.iter().rev().take(MAX_INLINE_DEPTH) {
            innermost = Some(self.add_location(frame, innermost));
        }
        Ok(innermost)
    }

    fn add_location(&mut self, frame: &Frame<DwarfReader>, caller: Option<u32>) -> u32 {
        let function = frame.function.as_ref().map_or(&[][..], |function| function.name.slice());
        let source = frame.location.as_ref();
        let location = SourceLocation {
            function: self.add_text(function),
            file: self.add_text(source.and_then(|it| it.file).unwrap_or_default().as_bytes()),
            line: source.and_then(|it| it.line).unwrap_or(0),
            column: source.and_then(|it| it.column).unwrap_or(0),
            caller,
        };
        *self.locations.entry(location).or_insert_with(|| {
            self.table.locations.push(location);
            self.table.locations.len() as u32 - 1
        })
    }

    fn add_text(&mut self, raw: &[u8]) -> u32 {
        if let Some(&index) = self.texts.get(raw) {
            return index;
        }
        let index = self.table.texts.len() as u32;
        self.table.texts.push(readable_name(&String::from_utf8_lossy(raw)).into());
        self.texts.insert(raw.into(), index);
        index
    }
}
