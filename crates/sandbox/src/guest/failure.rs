//! Turns whatever ended a guest into a failure that a person can act on, of bounded size.

use kiln_types::{Failure, FailureKind};
use wasmtime::{Error, Trap, WasmBacktrace};

use super::{
    backtrace::{self, MAX_FRAME_BYTES, MAX_FRAMES},
    wit,
};
use crate::{
    engine::CAPTURED_FRAMES,
    line_table::LineTable,
    text::{shorten, truncate_middle},
};

pub(super) fn misuse(message: impl Into<String>) -> Failure {
    Failure::new(FailureKind::Misuse, message)
}

/// The failure of a guest that returned an error.
pub(super) fn returned(error: wit::Error) -> Failure {
    let backtrace = error.backtrace.into_iter().take(MAX_FRAMES);
    let backtrace = backtrace.map(|frame| truncate_middle(frame, MAX_FRAME_BYTES)).collect();
    Failure { kind: FailureKind::Error, message: shorten(error.message), backtrace }
}

/// Whether the guest, and not its node, is to blame for failing to start.
pub(super) fn is_guests_fault(error: &Error) -> bool {
    error.is::<Failure>() || error.is::<Trap>()
}

/// The failure of a guest that never returned.
pub(super) fn trapped(error: &Error, lines: &LineTable) -> Failure {
    let backtrace = error.downcast_ref().map(|frames| backtrace::describe(frames, lines));
    Failure { backtrace: backtrace.unwrap_or_default(), ..cause(error) }
}

/// What ended a guest, without a backtrace.
pub(super) fn cause(error: &Error) -> Failure {
    let (kind, message) = match (error.downcast_ref::<Failure>(), error.downcast_ref::<Trap>()) {
        (Some(failure), _) => (failure.kind.clone(), failure.message.clone()),
        (_, Some(&trap)) if overflowed_stack(trap, error) => {
            let message = "the task ran out of stack; recurse less, or box large values";
            (FailureKind::StackOverflow, message.into())
        }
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

/// Whether a trap was a stack overflow. Compilers keep a shadow stack at the bottom of linear
/// memory, which overflows by wrapping around to very high addresses. Wasmtime reports the faulting
/// address only as text, and not at all for a bulk copy. In that case the only sign is a backtrace
/// too deep to capture.
fn overflowed_stack(trap: Trap, error: &Error) -> bool {
    let wrapped = |cause: String| {
        let address = cause.strip_prefix("memory fault at wasm address 0x")?.split(' ').next()?;
        u64::from_str_radix(address, 16).ok().filter(|&address| address >= 0xf000_0000)
    };
    let is_deep = |backtrace: &WasmBacktrace| backtrace.frames().len() >= CAPTURED_FRAMES;
    match trap {
        Trap::MemoryOutOfBounds => {
            error.downcast_ref().is_some_and(is_deep)
                || error.chain().any(|cause| wrapped(cause.to_string()).is_some())
        }
        trap => trap == Trap::StackOverflow,
    }
}
