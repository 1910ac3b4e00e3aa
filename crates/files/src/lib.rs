//! Stores a user's own files, and writes objects among them. Only clients use this crate.
//!
//! | Module | Its job |
//! |---|---|
//! | `local` | Scans folders, keeps back what `.kilnignore` files name, and knows from an index which files have not changed. |
//! | `put_path`, `put_image`, `put_times` | Upload what a scan found. |
//! | `modes` | Gathers the permissions that a tree does not store. |
//! | `write` | Downloads objects, and moves them into place. |
//! | `folder` | An open folder, through which all of those reach the disk. |
//! | `linux` | Every call that POSIX does not have. A port begins by replacing it. |

mod folder;
mod linux;
mod local;
mod modes;
mod put_image;
mod put_path;
mod put_times;
mod write;

use std::{fmt::Display, path::Path};

use kiln_objects::{StoreClient, StoreError};
pub use linux::{boot_id, tags_of};
pub use local::{
    Exclusion, Filter, IGNORE_FILE, IgnoreFile, Ignores, LinkedName, LocalPath, ProvedStamp,
};
pub use modes::ModeTable;
pub use put_image::ImageAdditions;
pub use write::{
    Dates, DownloadGuard, Edit, Effects, Guard, Original, Originals, Save, Staged, Wanted,
    check_output_folder, close, is_temporary, recover, save_edit, stage_pieces, write_with_holes,
};

type Result<T, E = StoreError> = std::result::Result<T, E>;

/// Moves files between this machine's disks and a cluster's store.
#[derive(Clone)]
pub struct LocalFiles {
    store: StoreClient,
}

impl LocalFiles {
    /// What it stores is pinned under the label of `store`.
    pub fn new(store: &StoreClient) -> Self {
        Self { store: store.clone() }
    }
}

fn local_error(path: &Path, error: impl Display) -> StoreError {
    StoreError::Local(format!("{}: {error}", path.display()))
}
