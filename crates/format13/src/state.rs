//! What a shard's replicas agree on, and the changes that its log makes to that.

use crate::catalog::Catalog;
use crate::ledger::{Effect, Ledger, LedgerCommand};
use crate::protocol::{AuditEvent, FolderStamp, Retention};
use crate::types::NodeId;
use crate::{
    audit::AuditLog,
    registry::{self, Registry},
    settings::{LiveSettings, SettingsCommand},
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum StateChange {
    Ledger(Vec<LedgerCommand>),
    Catalog(crate::catalog::Command),
    Registry(registry::RegistryCommand),
    Settings(SettingsCommand),
    Audit {
        event: AuditEvent,
        unix_us: u64,
    },
    Retention(NodeId, Retention),
    Moved(NodeId, FolderStamp),
    /// A forced recovery has begun this generation of the shard.
    Forced {
        generation: u64,
    },
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ShardState {
    pub(crate) ledger: Ledger,
    pub(crate) catalog: Catalog,
    pub(crate) registry: Registry,
    pub(crate) audit: AuditLog,
    #[serde(default)]
    pub(crate) settings: LiveSettings,
    /// What each node asked for when it last joined.
    retentions: BTreeMap<NodeId, Retention>,
    /// The folder of each node that has been moved, as of its latest move.
    #[serde(default)]
    pub(crate) moved_folders: BTreeMap<NodeId, FolderStamp>,
    /// The latest generation that has been noted.
    #[serde(default)]
    pub(crate) generation: u64,
    /// The nodes that have not joined since it began.
    #[serde(default)]
    pub(crate) given_up: BTreeSet<NodeId>,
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
                    self.given_up.remove(&node.node.id);
                }
                let forgets = commands.iter().any(|it| {
                    matches!(it, LedgerCommand::Forget(_) | LedgerCommand::ForgetTransient(_))
                });
                let joins =
                    |it: &_| matches!(it, LedgerCommand::Join(_) | LedgerCommand::Introduce { .. });
                let changes_roster = forgets || commands.iter().any(joins);
                commands.into_iter().for_each(|command| self.ledger.apply(command, effects));
                if forgets {
                    self.moved_folders
                        .retain(|&node, _| self.ledger.roster().member(node).is_some());
                    self.given_up.retain(|&node| self.ledger.roster().member(node).is_some());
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
            StateChange::Settings(command) => {
                self.settings.apply(command);
                None
            }
            StateChange::Audit { event, unix_us } => {
                self.audit.append(event, unix_us);
                None
            }
            StateChange::Forced { generation } => {
                (self.given_up, self.generation) = (self.given_up_by(generation), generation);
                None
            }
            StateChange::Moved(node, folder) => {
                self.moved_folders.insert(node, folder);
                None
            }
            StateChange::Retention(node, retention) => {
                self.retentions.insert(node, retention);
                None
            }
            StateChange::Catalog(command) => Some(self.catalog.apply(command)),
        }
    }

    /// The nodes that have not joined since the forced recovery that began `generation`. The operator
    /// may have given them up, so the replicas need not be spread over their racks.
    pub(crate) fn given_up_by(&self, generation: u64) -> BTreeSet<NodeId> {
        match generation > self.generation {
            true => self.ledger.roster().members().map(|it| it.info.node.id).collect(),
            false => self.given_up.clone(),
        }
    }
}
