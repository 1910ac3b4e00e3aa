//! A frozen copy of the state machine of format 13, which applies the entries that were logged in it.
//!
//! This is the ledger, the catalog, the registry, the settings and the audit log as of commit f5ca8c1d, less all
//! that applying an entry does not need. **Never change what it does**, not even to fix a bug: every replica must
//! get from an old log the state that the old release got. It depends on no other crate of Kiln's, and the files
//! that its comments name are those of that commit.

mod audit;
mod catalog;
mod ledger;
mod net;
mod protocol;
mod registry;
mod settings;
mod state;
mod types;

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use crate::net::{Principal, Revoked};

/// An entry of a log.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename = "EntryBody")]
pub struct Entry {
    term: u64,
    stamp_unix_us: u64,
    clock: Duration,
    change: state::StateChange,
}

impl Entry {
    /// Whether it revokes a credential.
    pub fn revokes(&self) -> bool {
        matches!(&self.change, state::StateChange::Registry(it) if it.revokes().is_some())
    }
}

/// A shard's state. Its encoding is that of a snapshot, and a copy shares nearly all its memory.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct State(state::ShardState);

impl State {
    /// Call this once on a state that was converted from format 12, whose parents cannot replay.
    pub fn begin_tries_after_upgrade(&mut self) {
        self.0.ledger.begin_tries_after_upgrade();
    }

    /// Applies a committed entry.
    pub fn apply(&mut self, entry: Entry) {
        self.0.ledger.stamp(entry.stamp_unix_us);
        self.0.ledger.advance_clock(entry.clock, &mut Vec::new());
        self.0.apply(entry.change, &mut Vec::new());
        self.0.ledger.take_released_jobs();
    }

    /// The generation below which each holder's credentials are revoked.
    pub fn revoked(&self) -> &Revoked {
        self.0.registry.revoked()
    }

    /// The ids of the nodes that have not joined since the last forced recovery.
    pub fn given_up(&self) -> std::collections::BTreeSet<[u8; 8]> {
        self.0.given_up.iter().map(|it| it.0).collect()
    }
}
