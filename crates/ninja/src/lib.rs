//! Reads Ninja's build files, dyndep files and depfiles, as Ninja 1.13 does. It does no I/O.
//!
//! [`Manifest::read`] gives the graph. An edge's [`Command`] is expanded only when it is asked for,
//! since a large project's commands take several times the room of its build file.

mod command;
mod depfile;
mod dyndep;
mod error;
mod manifest;
mod order;
mod path;
mod reader;
mod scanner;
mod scope;

#[cfg(test)]
mod tests;

pub use command::{Command, Deps};
pub use depfile::Depfile;
pub use dyndep::Dyndep;
pub use error::{Error, Result};
pub use manifest::{CONSOLE_POOL, Edge, EdgeId, Manifest, PathId, Pool};
pub use path::{canonical, path_from_bytes, path_to_bytes};

type Hasher = foldhash::fast::RandomState;
