//! Answers the calls that change who is in the cluster.

use std::sync::Arc;

use kiln_net::{Peer, Role, Router, Share, Subject};
use kiln_protocol::{
    NotLeader,
    trust::{Enrol, Invite, ListPeople, Redeem, Revoke, TrustError},
};
use kiln_types::NodeId;

use crate::{Shards, actor::Inbox, registry::Command, state::State};

type Answer<T> = Result<Result<T, TrustError>, NotLeader>;

pub(crate) fn add_routes(shards: &Shards, router: &mut Router) {
    shards.route(router, |inbox, _, call: Enrol| enrol(inbox, call));
    shards.route(router, revoke);
    shards.route(router, redeem);
    shards.route(router, |inbox, _, invite: Invite| async move {
        commit(&inbox, Command::Invite(invite)).await
    });
    shards.route(router, |inbox, _, ListPeople| async move {
        inbox.ask_confirmed(|_, state| state.registry.people()).await
    });
}

async fn commit(inbox: &Inbox, command: Command) -> Result<(), NotLeader> {
    inbox.await_answer(|leader, _, reply| leader.change_registry(command, reply)).await
}

async fn enrol(inbox: Inbox, Enrol { name, role }: Enrol) -> Answer<u32> {
    let subject = Subject::from(&Peer { name, role });
    let asked = subject.clone();
    let check =
        move |state: &State| state.registry.may_enrol(&asked, role, has_joined(state, &asked));
    if let Err(refusal) = inbox.ask_confirmed(move |_, state| check(state)).await? {
        return Ok(Err(refusal));
    }
    commit(&inbox, Command::Enrol(subject.clone(), role)).await?;
    inbox.ask(move |_, state| Ok(state.registry.generation(&subject))).await
}

async fn revoke(inbox: Inbox, peer: Arc<Peer>, Revoke(subject): Revoke) -> Answer<bool> {
    if subject == Subject::from(&*peer) {
        return Ok(Err(TrustError::OwnCredential));
    }
    let asked = subject.clone();
    let was_known = inbox
        .ask(move |_, state| state.registry.knows(&asked) || has_joined(state, &asked))
        .await?;
    commit(&inbox, Command::Revoke(subject)).await?;
    Ok(Ok(was_known))
}

/// The token's expiry is not checked here: its pass stops opening connections then.
async fn redeem(inbox: Inbox, peer: Arc<Peer>, redeem: Redeem) -> Answer<Share> {
    if peer.role != Role::Invitee {
        return Ok(Err(TrustError::TokenWithdrawn));
    }
    commit(&inbox, Command::Redeem(peer.name.clone(), redeem.clone())).await?;
    inbox.ask(move |_, state| state.registry.share_for(&peer.name, &redeem)).await
}

fn has_joined(state: &State, subject: &Subject) -> bool {
    let Subject::Node(name) = subject else { return false };
    state.ledger.roster().member(NodeId::from_name(name)).is_some()
}
