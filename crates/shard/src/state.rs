//! What a shard's replicas agree on, and the changes that its log makes to that.

use std::collections::{BTreeMap, BTreeSet};

use kiln_catalog::Catalog;
use kiln_ledger::{Effect, Ledger, LedgerCommand};
use kiln_protocol::{
    audit::AuditEvent,
    session::{FolderStamp, MAX_LOGGED_BYTES, Retention},
};
use kiln_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::{
    audit::AuditLog,
    registry::{self, Registry},
    settings::{LiveSettings, SettingsCommand},
};

// An entry of attempt events may hold a full frame plus one event of the largest size.
const _: () = assert!(MAX_LOGGED_BYTES + (1 << 20) <= kiln_consensus::MAX_COMMAND_BYTES);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum StateChange {
    Ledger(Vec<LedgerCommand>),
    Catalog(kiln_catalog::Command),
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
                    self.retentions.retain(|&node, _| self.ledger.roster().member(node).is_some());
                }
                if changes_roster {
                    self.catalog
                        .set_disks(self.ledger.roster().members().map(|it| it.info.disk_bytes));
                }
                None
            }
            StateChange::Registry(command) => {
                let person = command.person();
                self.registry.apply(command);
                self.note_roles(person);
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
                let is_new = generation > std::mem::replace(&mut self.generation, generation);
                self.ledger.give_up(|_| is_new);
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
        let members = self.ledger.roster().members().map(|it| it.info.node.id);
        members.filter(|&node| self.is_given_up(node, generation)).collect()
    }

    /// Whether `node` is one of [those](Self::given_up_by).
    pub(crate) fn is_given_up(&self, node: NodeId, generation: u64) -> bool {
        generation > self.generation
            || self.ledger.roster().member(node).is_some_and(|it| it.given_up)
    }

    /// Tells the accounts which of these people are operators.
    pub(crate) fn note_roles(&mut self, people: impl IntoIterator<Item = String>) {
        for name in people {
            self.catalog.set_operator(&name, self.registry.is_operator(&name));
        }
    }

    pub(crate) fn retention_of(&self, node: NodeId) -> Retention {
        self.retentions.get(&node).copied().unwrap_or_default()
    }

    /// The longest retention that any node asks for, even one that is down, and at least `own`.
    pub(crate) fn retention(&self, own: Retention) -> Retention {
        self.retentions.values().copied().fold(own, Retention::longest)
    }
}

#[test]
fn whoever_is_an_operator_has_no_quota() {
    use kiln_catalog::{Answer, Query, UNLIMITED_BYTES};
    use kiln_net::{Principal, Role};
    use registry::RegistryCommand::{Enrol, Revoke};

    let (mut state, boss) = (ShardState::default(), Principal::Person("boss".into()));
    state.catalog.set_disks([1 << 30].into_iter());
    let commands =
        [Enrol(boss.clone(), Role::Operator), Revoke(boss.clone(), 1), Enrol(boss, Role::User)];
    let is_unlimited_after = |command| {
        state.apply(StateChange::Registry(command), &mut Vec::new());
        let Answer::Accounts(all) = state.catalog.query(Query::Accounts(Some("boss".into())))
        else {
            unreachable!()
        };
        all[0].quota_bytes == UNLIMITED_BYTES
    };
    assert_eq!(commands.map(is_unlimited_after), [true, false, false]);
}
