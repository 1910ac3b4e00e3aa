//! Makes images, which are root file systems for native commands. It stores nothing itself.
//!
//! - [`capture`] says which of a machine's files belong in its image.
//! - [`import()`] flattens a container image into a folder.

pub mod capture;
mod import;

pub use import::{ImportError, ImportLimits, Imported, import};
