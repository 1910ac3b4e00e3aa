//! Writes to the user's disk, for `kiln get`, `run` and `exec`.
//!
//! Every write has two phases. First all that is needed is downloaded into a [`staging`] folder. That
//! can be abandoned at any time, and leaves nothing. Then [`apply`] makes the changes, all or none.
//! It keeps three rules:
//!
//! 1. A [`change`] replaces or removes only what its command found. [`plan`] checks that first, and
//!    [`moves`] checks it again on each file that it has displaced.
//! 2. The only copy of a user's bytes is never where Kiln would delete it. The [`journal`] sees to that.
//! 3. A file goes only if the program was given it at that very path, or Kiln wrote it there, or a copy
//!    is saved. The [`guard`] sees to that, with the [`download_guard`]'s receipts for `get` and `exec`.
//!
//! `kiln run` changes its own folder through a [`switch`] where it can, so that no reader sees a part.
//!
//! Nothing is written outside the target, since no name in a tree can have a `/` or be `..`, and
//! since every path is reached from an open [`Folder`](super::folder::Folder), through no symlink.

mod access;
mod annex;
mod apply;
mod change;
mod dates;
mod download;
mod download_guard;
mod edits;
mod get;
mod guard;
mod hard_links;
mod journal;
mod lock;
pub(super) mod mark;
mod merge;
mod moves;
mod originals;
mod plan;
mod staging;
mod switch;
mod sync;

use std::{
    collections::BTreeMap,
    ffi::{OsStr, OsString},
    io,
};

use change::Content;
pub use dates::Dates;
pub use download::{close, write_with_holes};
pub use download_guard::DownloadGuard;
pub use edits::{Edit, save_edit};
pub use get::stage_pieces;
pub use guard::{Guard, Save};
use kiln_types::Item;
pub use merge::Effects;
pub use originals::{Original, Originals};
pub use staging::recover;
use staging::{Site, Staging};
pub use switch::leads_through_switch;
pub use sync::check_output_folder;

use crate::Result;

/// What should be at a path.
#[derive(Debug)]
pub enum Wanted {
    /// This file, tree or symlink.
    Item(Item),
    /// A folder with these entries and no others. Each name is one part of a path.
    Folder(BTreeMap<OsString, Wanted>),
}

impl Wanted {
    fn content(&self) -> Content {
        if let Self::Item(item) = self { item.into() } else { Content::Folder }
    }
}

/// Moves everything into place. It runs once everything has been downloaded.
type Plan = Box<dyn FnOnce(&Site) -> io::Result<()> + Send>;

/// A download that has arrived, and has changed nothing yet. Dropping it removes it.
#[must_use = "nothing is written until it is committed"]
pub struct Staged {
    staging: Staging,
    plan: Plan,
}

impl Staged {
    /// Moves it all into place, durably, or fails and puts back what was there. If this future is
    /// dropped once the first file has moved, the drop waits until the last one has.
    pub async fn commit(self) -> Result<()> {
        let Self { staging, plan } = self;
        let moved = staging.run(plan).await;
        // What was replaced is removed with the staging folder, which may take a while.
        _ = tokio::task::spawn_blocking(|| drop(staging)).await;
        moved
    }
}

/// Whether `name` is that of a staging folder, a lock or a switch, which are no part of a user's files.
pub fn is_temporary(name: &OsStr) -> bool {
    [lock::NAME, switch::SWITCH, switch::VERSIONS].iter().any(|it| name == *it)
        || staging::is_staging_name(name)
}

/// Refuses to make what a later command would take for its own, even on a disk that ignores case.
fn check_not_temporary(name: &OsStr) -> io::Result<()> {
    if is_temporary(&name.to_ascii_lowercase()) { Err(reserved_name()) } else { Ok(()) }
}

fn reserved_name() -> io::Error {
    io::Error::other("Kiln keeps this name for a file of its own")
}
