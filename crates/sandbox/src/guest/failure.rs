//! Turns whatever ended a guest into a failure that a person can act on, of bounded size.

use kiln_types::{Failure, FailureKind};
use wasmtime::{Error, Mutability, Store, Trap, WasmCoreDump};

use super::{
    Guest,
    backtrace::{self, MAX_FRAME_BYTES, MAX_FRAMES},
    wit,
};
use crate::{
    line_table::LineTable,
    text::{shorten, truncate_middle},
};

/// An address from here up is taken for a negative one.
const WRAPPED: u64 = 0xf000_0000;
/// A function that calls no other may use this much stack without moving the stack pointer.
const RED_ZONE_BYTES: u64 = 128;
const MAX_OWN_BACKTRACE_BYTES: usize = 4 << 10;

/// Where an interpreter last said that its user's code was.
#[derive(Debug)]
pub(super) struct OwnBacktrace(String);

impl std::fmt::Display for OwnBacktrace {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

impl Guest {
    pub(super) async fn set_backtrace(&mut self, lines: Vec<u8>) -> Result<(), Error> {
        let kept = &lines[..lines.len().min(MAX_OWN_BACKTRACE_BYTES)];
        self.backtrace = Some(OwnBacktrace(String::from_utf8_lossy(kept).into()));
        Ok(())
    }

    pub(super) fn with_own_backtrace(&mut self, error: Error) -> Error {
        self.backtrace.take().into_iter().fold(error, Error::context)
    }
}

pub(super) fn misuse(message: impl Into<String>) -> Failure {
    Failure::new(FailureKind::Misuse, message)
}

/// The failure of a guest that returned an error.
pub(super) fn returned(error: wit::Error) -> Failure {
    let backtrace = bounded(error.backtrace.into_iter());
    Failure { kind: FailureKind::Error, message: shorten(error.message), backtrace }
}

fn bounded(frames: impl Iterator<Item = String>) -> Vec<String> {
    frames.take(MAX_FRAMES).map(|frame| truncate_middle(frame, MAX_FRAME_BYTES)).collect()
}

/// Whether the guest, and not its node, is to blame for failing to start.
pub(super) fn is_guests_fault(error: &Error) -> bool {
    error.is::<Failure>() || error.is::<Trap>()
}

/// The failure of a guest that never returned.
pub(super) fn trapped(error: &Error, lines: &LineTable) -> Failure {
    let own = error.downcast_ref().map(|OwnBacktrace(text)| bounded(text.lines().map(Into::into)));
    let backtrace = own.or_else(|| Some(backtrace::describe(error.downcast_ref()?, lines)));
    Failure { backtrace: backtrace.unwrap_or_default(), ..cause(error) }
}

/// What ended a guest, without a backtrace.
pub(super) fn cause(error: &Error) -> Failure {
    let (kind, message) = match (error.downcast_ref::<Failure>(), error.downcast_ref::<Trap>()) {
        (Some(failure), _) => (failure.kind.clone(), failure.message.clone()),
        (_, Some(Trap::StackOverflow)) => return stack_overflow(),
        (_, Some(trap @ Trap::MemoryOutOfBounds)) => {
            (FailureKind::Trap, format!("{trap}; in safe Rust, that means too much on the stack"))
        }
        (_, Some(trap)) => (FailureKind::Trap, trap.to_string()),
        // Anything else comes from Wasmtime's checks of a host call, such as a bad pointer or text
        // that is not UTF-8.
        (None, None) => (FailureKind::Misuse, error.root_cause().to_string()),
    };
    Failure::new(kind, shorten(message))
}

fn stack_overflow() -> Failure {
    let message = "the task ran out of stack; recurse less, or box large values";
    Failure::new(FailureKind::StackOverflow, message)
}

/// Marks a trap that was an overflow of the stack that compilers keep at the bottom of linear memory.
///
/// That stack overflows by wrapping around to very high addresses. But so does a null pointer with
/// something subtracted, and only the stack pointer tells the two apart.
pub(super) fn noting_overflow<T>(store: &mut Store<T>, error: Error) -> Error {
    let has_overflowed = error.downcast_ref() == Some(&Trap::MemoryOutOfBounds)
        && fault_address(&error).is_none_or(|address| address >= WRAPPED)
        && stack_pointer(store, &error).is_some_and(|it| !(RED_ZONE_BYTES..WRAPPED).contains(&it));
    if has_overflowed { error.context(stack_overflow()) } else { error }
}

/// Wasmtime reports this only as text, and not at all for a bulk copy.
fn fault_address(error: &Error) -> Option<u64> {
    error.chain().find_map(|cause| {
        let cause = cause.to_string();
        let address = cause.strip_prefix("memory fault at wasm address 0x")?.split(' ').next()?;
        u64::from_str_radix(address, 16).ok()
    })
}

/// Linkers make it the first global that can change.
fn stack_pointer<T>(store: &mut Store<T>, error: &Error) -> Option<u64> {
    let globals = error.downcast_ref::<WasmCoreDump>()?.globals();
    let global = globals.iter().find(|it| it.ty(&*store).mutability() == Mutability::Var)?;
    global.get(store).i32().map(|pointer| pointer.cast_unsigned().into())
}
