//! The host calls of `kiln.wit`. In a native build, the in-memory test host in `testing` answers
//! them.

#[allow(unsafe_code, missing_docs, clippy::all, clippy::too_many_lines, reason = "generated")]
#[cfg_attr(not(target_family = "wasm"), allow(dead_code))]
mod bindings {
    wit_bindgen::generate!({ path: "../../wit", world: "module" });

    pub struct Module;

    impl Guest for Module {
        fn run(entrypoint: String, args: Received) -> Result<Sent, Error> {
            std::panic::set_hook(Box::new(|info| {
                flush();
                kiln::task::host::panic(&info.to_string());
            }));
            // The standard library draws once, for its first map.
            kiln::task::host::seed_hash_tables();
            std::hint::black_box(std::hash::RandomState::new());
            // Rust has no temporary folder for WASI, so `tempfile` must be told of one.
            _ = tempfile::env::override_temp_dir("/tmp".as_ref());
            let result = crate::entrypoint::run(&entrypoint, |_| true, args);
            flush();
            result.map_err(|error| Error {
                message: error.to_string(),
                backtrace: error.backtrace().to_vec(),
            })
        }
    }

    /// Flushes standard output and C's streams. Rust and C normally do that at exit, but a task
    /// never exits.
    fn flush() {
        unsafe extern "C" {
            fn fflush(stream: *mut std::ffi::c_void) -> std::ffi::c_int;
        }
        _ = std::io::Write::flush(&mut std::io::stdout());
        // SAFETY: null stands for every stream.
        unsafe { fflush(std::ptr::null_mut()) };
    }

    #[cfg(target_family = "wasm")]
    export!(Module);

    /// Tells this SDK from earlier ones, whose races `sandbox/guest/old_races.rs` must watch.
    #[cfg(target_family = "wasm")]
    #[unsafe(link_section = "kiln.ordered-races")]
    static ORDERED_RACES: [u8; 1] = [1];
}

pub use bindings::kiln::task::host::*;

#[cfg(not(target_family = "wasm"))]
pub(crate) use crate::testing::calls::mount_folder;
#[cfg(not(target_family = "wasm"))]
pub use crate::testing::calls::{
    cancel, create, describe, discard, entries, finish, forbid_reuse, length, log, lookup,
    make_tree, monotonic_ns, mount, prefetch, prefetch_path, processor_ns, publish, read, recall,
    sleep, spawn, start_timer, store_file, store_folder, wait, watch, write,
};

/// Where `fs::mount` puts things.
#[cfg(target_family = "wasm")]
pub(crate) fn mount_folder() -> std::path::PathBuf {
    "/mnt".into()
}

/// The most that one read or write asks for. The host allows more, but larger buffers cost a short
/// task more in page faults than they save in calls.
pub(crate) const TRANSFER_BYTES: usize = 256 << 10;

/// The most that arguments or a result may take, and what each handle counts for.
pub(crate) const MAX_PAYLOAD_BYTES: usize = 64 << 10;
pub(crate) const HANDLE_BYTES: usize = 48;
