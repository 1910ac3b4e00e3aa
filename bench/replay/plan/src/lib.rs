//! What the replay's driver and its guest say to each other.
//!
//! A task's arguments are its [`Plan`], its [`Inputs`] and a [`Manner`]. A plan names objects by
//! their place among its own inputs, so equal tasks have equal specs wherever they are in a file.
//! Plans are postcard. A child's plan is opaque bytes inside its parent's, which passes it on
//! without looking at any grandchild.

use std::{ops::Range, time::Duration};

use serde::{Deserialize, Serialize};

/// How many reads a plan keeps where its parent can see them, and name them in the spawn.
pub const MAX_HINTED_READS: usize = 64;
/// A larger [`Rest`] goes by handle. With the other two limits, this keeps arguments under 64 KiB.
pub const MAX_INLINE_REST_BYTES: usize = 44 << 10;
/// More inputs than this travel in a tree.
pub const MAX_LISTED_INPUTS: usize = 256;

/// One task of a workload.
#[derive(Debug, Serialize, Deserialize)]
pub struct Plan<'a> {
    /// What its hash starts with.
    pub salt: u64,
    /// How long it computes for.
    pub cpu: Duration,
    /// The length of its output.
    pub out_bytes: u64,
    /// Whether it hashes its children's outputs.
    pub reads_children: bool,
    /// Its first [`MAX_HINTED_READS`] reads.
    pub reads: Vec<Read>,
    /// An encoded [`Rest`].
    #[serde(borrow)]
    pub rest: Place<'a>,
}

/// Where some bytes are.
#[derive(Debug, Serialize, Deserialize)]
pub enum Place<'a> {
    /// Here.
    Inline(&'a [u8]),
    /// They are this input.
    Input(u32),
}

/// The part of a plan that has no bound on its size.
#[derive(Debug, Serialize, Deserialize)]
pub struct Rest<'a> {
    /// The reads after [`Plan::reads`].
    pub reads: Vec<Read>,
    /// The source file that it opens, if any.
    pub compiles: Option<Compile>,
    /// The children.
    #[serde(borrow)]
    pub stages: Vec<Vec<Child<'a>>>,
}

/// Bytes that a task adds to its hash.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    /// Which of its inputs.
    pub input: u32,
    /// Which bytes of it.
    pub range: Range<u64>,
}

/// A source file to open, with all that it includes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Compile {
    /// Which of the task's inputs is the source tree.
    pub input: u32,
    /// Where the file is in that tree.
    pub path: String,
    /// The folders in which an included name is looked for, in order.
    pub search: Vec<String>,
}

/// All that a parent needs to spawn one child.
#[derive(Debug, Serialize, Deserialize)]
pub struct Child<'a> {
    /// For each of the child's inputs, its place among the parent's.
    pub inputs: Vec<u32>,
    /// An encoded [`Plan`].
    pub plan: &'a [u8],
}

/// One of the objects that a task is given.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Input<Blob, Tree> {
    /// Bytes to read ranges of.
    Blob(Blob),
    /// Sources to compile.
    Tree(Tree),
}

/// The objects that a task or any of its descendants reads, in order of first use.
#[derive(Debug, Serialize, Deserialize)]
pub enum Inputs<Blob, Tree> {
    /// At most [`MAX_LISTED_INPUTS`].
    Listed(Vec<Input<Blob, Tree>>),
    /// Files and folders named by [`input_name`].
    Folder(Tree),
}

/// Names sort as their places do.
pub fn input_name(place: usize) -> String {
    format!("{place:010}")
}

/// How a task runs, as opposed to what it computes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Manner {
    /// How it spends its time.
    pub compute: Compute,
    /// The label of the nodes that it must run on, if any.
    pub side: Option<Side>,
    /// Whether it tells the runtime beforehand what it and its children will read.
    pub hints: bool,
}

/// Keeps every task off its parent's node: each runs on the side that its parent is not on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Side {
    /// Roots, and their descendants at even depths.
    Even,
    /// The rest.
    Odd,
}

impl Side {
    /// The label of this side's nodes.
    pub fn label(self) -> &'static str {
        match self {
            Self::Even => "even",
            Self::Odd => "odd",
        }
    }

    /// Where the children of a task on this side run.
    pub fn other(self) -> Self {
        match self {
            Self::Even => Self::Odd,
            Self::Odd => Self::Even,
        }
    }
}

/// How a task spends [`Plan::cpu`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Compute {
    /// It spins until it has had that much processor time.
    Burn,
    /// It holds its slot without using the processor.
    Sleep,
}
