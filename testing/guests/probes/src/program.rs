//! The programs that the probe `interpret` runs. The tests that make them include this file too.

use serde::{Deserialize, Serialize};

/// Picks one of the objects that the task holds so far, counting back from the latest. A step does
/// nothing unless there is one of a kind that suits it.
pub type Pick = u8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    /// Looks a path up, and holds what is there.
    Lookup(Pick, String),
    /// Reads a blob's first byte, and looks that up as a name.
    Follow {
        blob: Pick,
        tree: Pick,
    },
    /// Lists a folder, and holds all that is in it.
    List(Pick),
    Length(Pick),
    IsEmpty(Pick),
    Read(Pick, u64, u64),
    /// Reads these ranges without first asking how long the blob is.
    RawReads(Pick, Vec<(u64, u64)>),
    Text(Pick),
    Equal(Pick, Pick),
    /// Puts two objects in a hash set, and counts them.
    Distinct(Pick, Pick),
    /// Makes a blob of these bytes, and holds it.
    Make(Vec<u8>),
    /// Makes a tree with the object in it, and holds that.
    Wrap(Pick),
    Return(Pick),
    /// Uses the id after the object's, which it may not have been given.
    Guess(Pick),
    /// Joins a child, and holds what it returns.
    Child {
        steps: Vec<Step>,
        args: Vec<Pick>,
        is_cached: bool,
    },
    /// Mounts a tree, and uses `std::fs` on paths in it, as a tool would.
    Files(Pick, Vec<(FileCall, String)>),
    /// Fails, with all that it has seen as the message.
    Fail,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FileCall {
    Read,
    ReadOneByte,
    Metadata,
    ReadDir,
    ReadLink,
    Append,
    RemoveDir,
    RenameTo(String),
    /// Stores a folder, and takes its handle's text.
    Store,
}
