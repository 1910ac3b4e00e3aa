//! Shard 0's leader tells every node what is revoked: all of it when the node's session opens, and
//! each change as it commits. So a node that was down or cut off hears as soon as it is back.

use kiln_net::{Revoked, Subject};
use kiln_protocol::{session::Order, trust::REGISTRY_SHARD};
use kiln_types::NodeId;
use tokio::sync::oneshot;

use super::{Leader, Then};
use crate::{
    registry::Command,
    state::{Change, State},
};

impl Leader {
    pub(crate) fn change_registry(&mut self, command: Command, reply: oneshot::Sender<()>) {
        let revoked =
            if let Command::Revoke(subject) = &command { Some(subject.clone()) } else { None };
        self.propose_change(Change::Registry(command), Then::Registered { revoked, reply });
    }

    pub(super) fn spread_revocation(&mut self, state: &State, subject: Subject) {
        let generation = state.registry.generation(&subject);
        let news = Revoked::from([(subject, generation)]);
        for node in Vec::from_iter(self.contacts.keys().copied()) {
            self.order(node, Order::Revoked(news.clone()));
        }
    }

    pub(super) fn tell_all_revocations(&mut self, state: &State, node: NodeId) {
        if self.shard == REGISTRY_SHARD {
            self.order(node, Order::Revoked(state.registry.revoked().clone()));
        }
    }
}
