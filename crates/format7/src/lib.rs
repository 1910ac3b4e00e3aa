//! A frozen copy of the state machine of format 7, which applies the entries that were logged in it.
//!
//! Format 7's entries do not say which rules they were written under, and the ledger and the catalog have
//! been rewritten since. So this is their code as of commit b2310fb, less all that applying an entry
//! does not need. **Never change what it does**, not even to fix a bug: every replica must get from an
//! old log the state that the old release got. It depends on no other crate of Kiln's.

mod audit;
mod catalog;
mod ledger;
mod protocol;
mod registry;
mod state;
mod types;

use serde::{Deserialize, Serialize};

/// An entry of a log, less the term that it starts with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    stamp_unix_us: u64,
    change: state::StateChange,
}

/// A shard's state. Its encoding is that of a snapshot, and a copy shares nearly all its memory.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct State(state::ShardState);

impl State {
    /// Applies a committed entry.
    pub fn apply(&mut self, entry: Entry) {
        self.0.ledger.stamp(entry.stamp_unix_us);
        self.0.apply(entry.change, &mut Vec::new());
        self.0.ledger.take_released_jobs();
    }
}
