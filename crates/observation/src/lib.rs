//! Reuse by observation: a result is valid for any arguments that would look the same to its task.
//!
//! - [`Recorder`] is a running attempt's table of objects. It notes each question that the guest
//!   asks about its arguments, and the answer.
//! - [`ObservationRecord`] is the same in compact form, once the attempt has ended.
//! - [`Checker`] replays a record's questions against other arguments.
//! - [`find`] and [`entries`] read and write the index that leads from a spec to such records.
//! - [`differences`] says where two records disagree, to explain a miss.
//! - [`latest_like`] and [`find_expected_files`] say what to fetch ahead for a task that must run.
//!
//! It does no I/O of its own: the node supplies the [`ObjectReader`] and the [`RecordIndex`].

mod check;
mod difference;
mod expected;
#[cfg(test)]
mod fuzz;
mod index;
mod record;
mod recorder;
#[cfg(test)]
mod tests;

pub use check::{Abandoned, Checker, ObjectReader};
pub use difference::{Difference, DifferenceKind, differences};
pub use expected::find_expected_files;
pub use index::{
    ChildRecord, Match, RecordIndex, RecordIndexEntry, RecordRef, entries, find, latest_like,
    record_of,
};
pub use record::{
    Digest, EncodedSubtrie, FoundItem, ObservationRecord, PAGE_LEN, PartQuestion, Questions,
    Subtrie, TrieNode,
};
pub use recorder::{ObjectId, PassedObjects, Recorder};
