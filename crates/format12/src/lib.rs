//! A frozen copy of the state machine of formats 8 to 12, which applies the entries that were logged in them.
//!
//! This is the ledger, the catalog, the registry and the audit log as of commit a5f5ea1a, less all that
//! applying an entry does not need. It chooses between those formats' rules by its field `rules`. **Never change
//! what it does**, not even to fix a bug: every replica must get from an old log the state that the old
//! release got. It depends on no other crate of Kiln's, and the files that its comments name are those of that commit.

mod audit;
mod catalog;
mod ledger;
mod net;
mod protocol;
mod registry;
mod state;
mod types;

use serde::{Deserialize, Serialize};

pub use crate::net::{Principal, Revoked};

/// An entry of a log. One of a format before 12 is first converted to this type.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename = "EntryBody")]
pub struct Entry {
    term: u64,
    stamp_unix_us: u64,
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
    /// The format whose rules applied the last entry, or zero before the first.
    pub fn format(&self) -> u32 {
        self.0.format
    }

    /// Notes that this state has been read from one of format 7, which did not say so.
    pub fn of_format_7(mut self) -> Self {
        self.0.format = 7;
        self
    }

    /// Moves on to the rules of a later `format`, up to 12.
    pub fn enter_format(&mut self, format: u32) {
        self.0.enter_format(format);
    }

    /// Applies a committed entry of the present [format](Self::format).
    pub fn apply(&mut self, entry: Entry) {
        self.0.ledger.stamp(entry.stamp_unix_us);
        self.0.apply(entry.change, &mut Vec::new());
        self.0.ledger.take_released_jobs();
    }

    /// Does all that is left of cancelling the tasks below those that have ended, as a leader would in steps.
    pub fn finish_sweeps(&mut self) {
        while let Some(job) = self.0.ledger.first_job_being_swept() {
            self.0.ledger.apply(ledger::LedgerCommand::Sweep(job), &mut Vec::new());
        }
    }

    /// The generation below which each holder's credentials are revoked.
    pub fn revoked(&self) -> &Revoked {
        self.0.registry.revoked()
    }
}
