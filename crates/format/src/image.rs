//! Where an image keeps its settings, so that its handle is all that a command needs.
//!
//! An image is a tree that holds a root file system. Each of these may be missing from it.

/// The folder at an image's root that holds the rest. Commands do not see it.
pub const FOLDER: &str = ".kiln-image";
/// A [table of times](crate::times) for the files whose times every command sees, by their paths from its root.
pub const TIMES: &str = "times";
/// The same for all of its files, folders and symlinks. A command that is given real times sees these.
pub const REAL_TIMES: &str = "real-times";
/// A blob of the variables that commands start with. Each is `NAME=VALUE`, followed by a NUL.
pub const ENV: &str = "env";
/// The `PATH` of a command, if neither it nor its image has one.
pub const DEFAULT_PATH: &str = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";
