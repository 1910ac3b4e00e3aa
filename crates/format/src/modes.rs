//! The rule for the permissions that a native command sees on mounted files and folders.
//!
//! A tree stores only the executable bit, so that equal checkouts are equal trees. A command may be
//! given a *table of modes* too. That is an ordinary tree of [`row`]s, so what is looked up in it is
//! observed like anything else. It has the command's umask, and the mode of each path that has
//! another than the [`usual`] one, under the name of its [`PathKey`](crate::times::PathKey).

use kiln_types::{Item, TreeEntry};

/// The name in a command's root at which its table is mounted. The command does not see it.
pub const TABLE: &str = ".kiln-modes";
/// The name of the row that has the umask.
pub const UMASK: &str = "umask";
/// The umask of a command that has no table.
pub const DEFAULT_UMASK: u32 = 0o022;
/// The bits of a mode that `chmod` sets.
pub const PERMISSIONS: u32 = 0o7777;

/// What a new file gets under `umask`. A folder counts as executable.
pub fn usual(umask: u32, is_executable: bool) -> u32 {
    !umask & if is_executable { 0o777 } else { 0o666 }
}

/// A row of a table of modes. It is a symlink, because that needs no object of its own.
pub fn row(name: String, mode: u32) -> TreeEntry {
    TreeEntry { name, item: Item::Symlink(format!("{mode:o}")) }
}

/// The mode in a [`row`], given its target.
pub fn mode_in_row(target: &str) -> Option<u32> {
    u32::from_str_radix(target, 8).ok().filter(|&it| it <= PERMISSIONS)
}
