//! What a shard's replicas agree on, and the entries of its log.

use std::io::{self, BufWriter, Write};

use kiln_catalog::Catalog;
use kiln_consensus::Source;
use kiln_ledger::{Command, Effect, Ledger};
use kiln_protocol::session::MAX_LOGGED_BYTES;
use kiln_types::{SpecHash, TaskId};
use serde::{Deserialize, Serialize};

use crate::{
    index::Index,
    registry::{self, Registry},
};

// An entry of acts holds a frame's worth, and then one more.
const _: () = assert!(MAX_LOGGED_BYTES + (1 << 20) <= kiln_consensus::MAX_COMMAND_BYTES);

const SNAPSHOT_BUFFER_BYTES: usize = 256 << 10;

/// One entry of a shard's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// The reign that proposed it.
    pub(crate) term: u64,
    /// When it was proposed. Only for people who watch.
    pub(crate) stamp_unix_us: u64,
    pub(crate) change: Change,
}

impl Entry {
    /// What it asks of the ledger.
    pub fn commands(&self) -> &[Command] {
        match &self.change {
            Change::Ledger(commands) => commands,
            _ => &[],
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    Ledger(Vec<Command>),
    Catalog(kiln_catalog::Command),
    Index(Vec<(SpecHash, TaskId)>),
    Registry(registry::Command),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct State {
    pub(crate) ledger: Ledger,
    pub(crate) catalog: Catalog,
    pub(crate) index: Index,
    pub(crate) registry: Registry,
}

impl State {
    pub(crate) fn apply(
        &mut self,
        change: Change,
        effects: &mut Vec<Effect>,
    ) -> Option<kiln_catalog::Reply> {
        match change {
            Change::Ledger(commands) => {
                if let [Command::Join(node)] = &commands[..] {
                    self.registry.on_join(&node.name);
                }
                commands.into_iter().for_each(|command| self.ledger.apply(command, effects));
                None
            }
            Change::Index(owners) => {
                self.index.record(owners);
                None
            }
            Change::Registry(command) => {
                self.registry.apply(command);
                None
            }
            Change::Catalog(command) => Some(self.catalog.apply(command)),
        }
    }

    /// This costs only a copy, which shares nearly all its memory with the state.
    pub(crate) fn snapshot(&self) -> Source {
        let state = self.clone();
        Source::new(move |out| {
            let mut buffered = BufWriter::with_capacity(SNAPSHOT_BUFFER_BYTES, out);
            let encoded = postcard::to_io(&state, &mut buffered).map(drop);
            // Postcard hides why a write failed, and the flush does not.
            buffered.flush().and(encoded.map_err(io::Error::other))
        })
    }

    pub(crate) fn restore(snapshot: &[u8]) -> postcard::Result<Self> {
        postcard::from_bytes(snapshot)
    }
}
