//! Makes images, which are root file systems for native commands. It stores nothing itself.
//!
//! - [`capture`] says which of a machine's files belong in its image.
//! - [`import()`] flattens a container image into a folder.

pub mod capture;
mod import;

pub use import::{ImportError, ImportLimits, Imported, import};
use rustix::fs::FileType;

/// Whether an image can hold something with this mode, as it cannot a device, a socket or a pipe.
pub fn can_hold(mode: u32) -> bool {
    let kind = FileType::from_raw_mode(mode);
    matches!(kind, FileType::Directory | FileType::RegularFile | FileType::Symlink)
}
