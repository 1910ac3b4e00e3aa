//! WASI preview 1, over a file system of mounted trees and a layer of writes.
//!
//! - `fs` is the file system. It reads mounted objects lazily, keeps writes in memory, and turns
//!   them into a tree on request.
//! - `preview1` decodes a guest's calls from its memory, and keeps its descriptors.
//! - [`WasiHost`] is all that either knows of the world. Nothing here depends on a WebAssembly engine.
//!
//! A task's result is reused if all that it asked of its host is unchanged. So each call asks for
//! no more than it needs, and all that a guest sees is a function of the host's answers.

mod error;
mod fs;
mod host;
mod preview1;

pub use error::{Errno, Error, Halt, Result};
pub use fs::Pieces;
pub use host::{HostEntry, HostItem, ObjectId, WasiHost};
pub use kiln_types::ClockKind;
pub use preview1::{
    FUNCTIONS, Function, MAX_PARAMS, MODULE, ParamType, Process, ProcessOutput, ProcessSetup, Stdin,
};
