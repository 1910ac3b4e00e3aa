//! What a shard's replicas agree on, and the changes that its log makes to that.

use std::collections::BTreeMap;

use crate::catalog::Catalog;
use crate::ledger::{Effect, Ledger, LedgerCommand};
use crate::protocol::{AuditEvent, Retention};
use crate::types::{NodeId, Rules};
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
    /// The format whose rules applied the last entry, or zero before the first.
    #[serde(default)]
    pub(crate) format: u32,
}

impl ShardState {
    /// Moves on to the rules of a later `format`. Every replica does this once, between the same two
    /// entries. It is the place for a conversion that needs the whole state, and for turning a gate on.
    pub(crate) fn enter_format(&mut self, format: u32) {
        if self.format == 7 {
            self.ledger.convert_from_format_7();
        }
        if self.format <= 10 && format > 10 {
            self.ledger.convert_from_format_10(Rules::of_format(format));
        }
        self.ledger.enter_rules(Rules::of_format(format));
        self.catalog.enter_rules(Rules::of_format(format));
        self.format = format;
    }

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
                let forgets = commands.iter().any(|it| {
                    matches!(it, LedgerCommand::Forget(_) | LedgerCommand::ForgetTransient(_))
                });
                let joins =
                    |it: &_| matches!(it, LedgerCommand::Join(_) | LedgerCommand::Introduce { .. });
                let changes_roster = forgets || commands.iter().any(joins);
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
                self.audit.append(event, unix_us, self.format);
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
