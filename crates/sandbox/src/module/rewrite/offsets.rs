//! Finds where the rewrite moved each instruction of a function, so that its line can be found.

use wasmparser::{FunctionBody, OperatorsReader, Result};

use super::EPOCH_CHECK;

/// One instruction's offset in the original module, and in the rewritten one.
pub(in crate::module) struct Moved {
    pub before: usize,
    pub after: usize,
}

/// Walks both versions of a function in step. The rewrite replaces instructions one for one, and
/// adds nothing but epoch checks. The first pair is for the start of the function itself.
pub(in crate::module) fn instruction_offsets(
    before: &FunctionBody,
    after: &FunctionBody,
) -> Result<Vec<Moved>> {
    let mut offsets = vec![Moved { before: before.range().start, after: after.range().start }];
    let mut old = before.get_operators_reader()?;
    let mut new = after.get_operators_reader()?;
    while !old.eof() {
        if is_at_epoch_check(after, &new) && !is_at_epoch_check(before, &old) {
            // A check is two instructions: `loop` and `end`.
            new.read()?;
            new.read()?;
            continue;
        }
        offsets.push(Moved { before: old.read_with_offset()?.1, after: new.read_with_offset()?.1 });
    }
    Ok(offsets)
}

fn is_at_epoch_check(body: &FunctionBody, reader: &OperatorsReader) -> bool {
    body.as_bytes()[reader.original_position() - body.range().start..].starts_with(&EPOCH_CHECK)
}
