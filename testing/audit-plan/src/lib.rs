//! What the fault harness and its guest, `testing/guests/audit`, say to each other.
//!
//! `B` and `T` are the blob and tree types of whichever side is speaking.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// From this length on, a node fetches a short read of a blob as a range proof, and not by its chunks.
pub const LARGE_BYTES: u64 = 8 << 20;

/// Bytes that either side can make again from two numbers, and so check without trusting a hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Content {
    /// Chooses the bytes.
    pub seed: u64,
    /// How many there are.
    pub len_bytes: u64,
}

impl Content {
    /// The bytes in `range`.
    pub fn slice(self, range: Range<u64>) -> Vec<u8> {
        let mut bytes = Vec::with_capacity((range.end - range.start) as usize + 16);
        for word in range.start / 8..range.end.div_ceil(8) {
            bytes.extend(mix(self.seed, word).to_le_bytes());
        }
        bytes.drain(..(range.start % 8) as usize);
        bytes.truncate((range.end - range.start) as usize);
        bytes
    }

    /// All the bytes.
    pub fn bytes(self) -> Vec<u8> {
        self.slice(0..self.len_bytes)
    }
}

/// Scrambles two numbers into one, with SplitMix64's finaliser.
pub fn mix(seed: u64, index: u64) -> u64 {
    let mut x = seed.wrapping_add(index.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

/// How a task passes its time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Work {
    /// Blocks, and keeps its slot.
    #[default]
    Sleep,
    /// Awaits a timer, without a slot.
    Timer,
    /// Computes.
    Spin,
    /// Reads its input over and over.
    Read,
    /// Blocks for many short times. Nothing of that is logged, so it ends on a node that is cut off, and
    /// a replacement takes all the time again.
    Naps,
}

/// The shape of a tree of `step` tasks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Plan {
    /// Levels below this task.
    pub depth: u32,
    /// Children that every attempt of a parent wants.
    pub width: u32,
    /// How each task passes its time.
    pub work: Work,
    /// How long a leaf takes.
    pub leaf_ms: u64,
    /// How long a parent works between spawning its children and joining them.
    pub parent_ms: u64,
    /// The length of each task's output.
    pub output_bytes: u64,
    /// Whether parents also spawn two rivals, of which each attempt cancels one at random.
    pub rivals: bool,
    /// Whether parents also have a child join its sibling through a task handle.
    pub witness: bool,
    /// Children that are slow on some attempts and spawn nothing, so that they get speculative attempts.
    pub stragglers: u32,
    /// Whether leaves publish nothing. A small result then needs no other node to be sent.
    pub quiet_leaves: bool,
    /// The keys of cached tasks that the top task also runs.
    pub cached: Vec<u64>,
    /// If set, a parent writes each child an input of its own, of this length and from this seed.
    pub gift: Option<Content>,
    /// A label that every step needs.
    pub label: Option<String>,
}

/// A blob, with what it should hold.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Known<B> {
    /// The blob.
    pub blob: B,
    /// Its bytes.
    pub content: Content,
}

/// What one try made. The seed of its content is the try's *nonce*, which no other has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Output<B> {
    /// Where the task is in its job, such as `top/1/0`, or `cached/KEY`.
    pub path: String,
    /// What it wrote.
    pub made: Known<B>,
    /// What else it did.
    pub signs: Signs,
}

/// What an attempt leaves behind, besides its result. A *mark* is a child that has the attempt's
/// nonce in its arguments, so that the nodes' traces say whose the nonce is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Signs {
    /// A mark that publishes nothing.
    Mark,
    /// It publishes [`file_name`] and [`own_name`].
    Names,
    /// Both, and its mark publishes [`child_name`].
    All,
}

/// Something that a guest saw and should not have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Complaint {
    /// A read at this path gave other bytes than were written.
    WrongBytes(String),
    /// Two joins of the task at this path gave different results.
    JoinsDiffer(String),
    /// The child at this path was cancelled, and not by the attempt that wanted it.
    WantedChildCancelled(String),
    /// The cached task at this path gave another task's result.
    WrongReuse(String),
    /// A call that must be refused, or must fail, did something else.
    WrongError(String),
}

/// A task's result: its own output, then those of all the descendants that it joined.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report<B, T> {
    /// Never empty.
    pub outputs: Vec<Output<B>>,
    /// From a parent: a tree that holds each output at [`file_name`].
    pub bundle: Option<T>,
    /// The nonces of the children whose failures it joined.
    pub failures: Vec<u64>,
    /// From the whole subtree.
    pub complaints: Vec<Complaint>,
}

/// The name under which every attempt at `path` publishes its output.
pub fn file_name(path: &str) -> String {
    format!("{path}/output")
}

/// The name that only one attempt publishes.
pub fn own_name(path: &str, nonce: u64) -> String {
    format!("{path}/by-{nonce:016x}")
}

/// The name published by a child that only one attempt spawns.
pub fn child_name(path: &str, nonce: u64) -> String {
    format!("{path}/for-{nonce:016x}")
}

const FAILURE: &str = "failed on purpose, with nonce ";

/// Whether an attempt of a task that sometimes fails on purpose does so.
pub fn fails(nonce: u64) -> bool {
    nonce % 2 == 1
}

/// The message of an attempt that fails on purpose.
pub fn failure(nonce: u64) -> String {
    format!("{FAILURE}{nonce:016x}")
}

/// The nonce in a message that has a [`failure`] in it.
pub fn failed_nonce(message: &str) -> Option<u64> {
    u64::from_str_radix(message.split_once(FAILURE)?.1.get(..16)?, 16).ok()
}

/// The shape of a job that spawns until it is cancelled.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Swarm {
    /// The top task's children that spawn.
    pub parents: u32,
    /// What each parent spawns at once, before it slows to one child every `pause_ms`.
    pub burst: u32,
    /// See `burst`.
    pub pause_ms: u64,
    /// How long those children sleep.
    pub leaf_ms: u64,
    /// Children of each parent that never end.
    pub endless: Vec<Work>,
    /// If set, the top task cancels its first parent after this long, and goes on.
    pub cancel_after_ms: Option<u64>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slice_is_part_of_the_whole() {
        let content = Content { seed: 7, len_bytes: 41 };
        for (start, end) in [(0, 0), (3, 3), (3, 5), (8, 16), (7, 41)] {
            assert_eq!(content.slice(start..end), content.bytes()[start as usize..end as usize]);
        }
    }
}
