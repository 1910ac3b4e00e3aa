//! What a shard's replicas agreed on, and what an entry of its log did to that.

use std::collections::BTreeMap;

use crate::catalog::Catalog;
use crate::ledger::{Effect, Ledger, LedgerCommand};
use crate::protocol::*;
use crate::types::NodeId;
use serde::{Deserialize, Serialize};

use crate::{
    audit::AuditLog,
    registry::{self, Registry},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum StateChange {
    Ledger(Vec<LedgerCommand>),
    Catalog(crate::catalog::Command),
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
    ) -> Option<crate::catalog::Reply> {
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
}
