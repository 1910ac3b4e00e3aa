//! Where an image keeps its settings, so that its handle is all that a command needs.
//!
//! An image is a tree that holds a root file system. Each of these may be missing from it.

/// The folder at an image's root that holds the rest. Commands do not see it.
pub const FOLDER: &str = ".kiln-image";
/// A [table of times](crate::times) for the image's files, by their paths from its root.
pub const TIMES: &str = "times";
/// A blob of the variables that commands start with. Each is `NAME=VALUE`, followed by a NUL.
pub const ENV: &str = "env";
