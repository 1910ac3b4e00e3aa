//! The host calls of `wit/kiln.wit`. Natively, the stand-in in `testing` answers them.

#[allow(unsafe_code, missing_docs, clippy::all, clippy::too_many_lines, reason = "generated")]
#[cfg_attr(not(target_family = "wasm"), allow(dead_code))]
mod bindings {
    wit_bindgen::generate!({ path: "../../wit", world: "module" });

    pub struct Module;

    impl Guest for Module {
        fn run(entrypoint: String, args: Received) -> Result<Sent, Error> {
            std::panic::set_hook(Box::new(|info| kiln::task::host::panic(&info.to_string())));
            crate::entrypoint::run(&entrypoint, args).map_err(|error| Error {
                message: error.to_string(),
                backtrace: error.backtrace().to_vec(),
            })
        }
    }

    #[cfg(target_family = "wasm")]
    export!(Module);
}

pub use bindings::kiln::task::host::*;

#[cfg(not(target_family = "wasm"))]
pub use crate::testing::calls::{
    cancel, create, describe, discard, entries, finish, log, lookup, make_tree, monotonic_ns,
    prefetch, processor_ns, publish, read, sleep, spawn, wait, watch, write,
};

/// The standard library's own, in a later version that uses the heap that the linker set aside.
#[cfg(all(target_family = "wasm", feature = "allocator"))]
#[global_allocator]
static ALLOCATOR: dlmalloc::GlobalDlmalloc = dlmalloc::GlobalDlmalloc;

/// The most that one read or write asks for. The host allows more, but larger buffers cost a short
/// task more in page faults than they save in calls.
pub(crate) const TRANSFER_BYTES: usize = 256 << 10;
