//! What a shard's replicas agree on, and the entries of its log.

use std::{
    collections::BTreeMap,
    io::{self, BufWriter, Write},
};

use kiln_catalog::Catalog;
use kiln_consensus::LazyBytes;
use kiln_ledger::{Effect, Ledger, LedgerCommand};
use kiln_protocol::{
    audit::AuditEvent,
    session::{MAX_LOGGED_BYTES, Retention},
};
use kiln_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::{
    audit::AuditLog,
    registry::{self, Registry},
};

// An entry of attempt events may hold a full frame plus one event of the largest size.
const _: () = assert!(MAX_LOGGED_BYTES + (1 << 20) <= kiln_consensus::MAX_COMMAND_BYTES);

const SNAPSHOT_BUFFER_BYTES: usize = 256 << 10;

/// One entry of a shard's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardEntry {
    /// The leadership that proposed it.
    pub(crate) term: u64,
    /// When it was proposed, by the leader's wall clock. It is used only for tasks' histories.
    pub(crate) stamp_unix_us: u64,
    pub(crate) change: StateChange,
}

impl ShardEntry {
    /// What it asks of the ledger.
    pub fn commands(&self) -> &[LedgerCommand] {
        match &self.change {
            StateChange::Ledger(commands) => commands,
            _ => &[],
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum StateChange {
    Ledger(Vec<LedgerCommand>),
    Catalog(kiln_catalog::Command),
    Registry(registry::RegistryCommand),
    Audit { event: AuditEvent, unix_us: u64 },
    Retention(NodeId, Retention),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ShardState {
    pub(crate) ledger: Ledger,
    pub(crate) catalog: Catalog,
    pub(crate) registry: Registry,
    pub(crate) audit: AuditLog,
    /// What each node asked for when it last joined.
    retentions: BTreeMap<NodeId, Retention>,
}

impl ShardState {
    pub(crate) fn apply(
        &mut self,
        change: StateChange,
        effects: &mut Vec<Effect>,
    ) -> Option<kiln_catalog::Reply> {
        match change {
            StateChange::Ledger(commands) => {
                if let [LedgerCommand::Join(node), ..] = &commands[..] {
                    self.registry.on_join(&node.name);
                }
                let changes_roster = commands.iter().any(|it| {
                    matches!(
                        it,
                        LedgerCommand::Join(_)
                            | LedgerCommand::Introduce { .. }
                            | LedgerCommand::Forget(_)
                    )
                });
                let forgets = commands.iter().any(|it| matches!(it, LedgerCommand::Forget(_)));
                commands.into_iter().for_each(|command| self.ledger.apply(command, effects));
                if forgets {
                    self.retentions.retain(|&node, _| self.ledger.roster().member(node).is_some());
                }
                if changes_roster {
                    self.catalog
                        .set_disks(self.ledger.roster().members().map(|it| it.info.disk_bytes));
                }
                None
            }
            StateChange::Registry(command) => {
                self.registry.apply(command);
                None
            }
            StateChange::Audit { event, unix_us } => {
                self.audit.append(event, unix_us);
                None
            }
            StateChange::Retention(node, retention) => {
                self.retentions.insert(node, retention);
                None
            }
            StateChange::Catalog(command) => Some(self.catalog.apply(command)),
        }
    }

    pub(crate) fn retention_of(&self, node: NodeId) -> Retention {
        self.retentions.get(&node).copied().unwrap_or_default()
    }

    /// The longest retention that any node asks for, even one that is down, and at least `own`.
    pub(crate) fn retention(&self, own: Retention) -> Retention {
        self.retentions.values().copied().fold(own, Retention::longest)
    }

    /// This costs only a copy, which shares nearly all its memory with the state.
    pub(crate) fn snapshot(&self) -> LazyBytes {
        let state = self.clone();
        LazyBytes::new(move |out| {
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

#[test]
fn fuzz_snapshots() {
    use rand::{SeedableRng, rngs::StdRng};

    let bytes_of = |state: &ShardState| state.snapshot().to_vec().unwrap();
    let wild = (0..100).map(|seed| bytes_of(&kiln_fuzz::wild(&mut StdRng::seed_from_u64(seed))));
    let sound = Vec::from_iter(wild.chain([bytes_of(&ShardState::default())]));
    let damaged = (0..2_000).zip(sound.iter().cycle()).map(|(at, it)| kiln_fuzz::damaged(it, at));
    let seeds = sound.iter().cloned().chain(damaged);
    kiln_fuzz::fuzz("snapshots", seeds, &["restored", "refused"], |input| {
        let Ok(state) = ShardState::restore(input) else { return "refused" };
        assert!(ShardState::restore(&bytes_of(&state)).is_ok(), "its next snapshot is unreadable");
        "restored"
    });
}
