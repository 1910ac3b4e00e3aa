//! Answers the calls that change who is in the cluster.

use std::sync::Arc;

use kiln_net::{InvitationShare, Peer, Principal, Role, Router};
use kiln_protocol::{
    NotLeader,
    audit::{AuditAction, AuditEvent},
    trust::{
        CopyRevocation, Enrol, Invite, ListPeople, ListRevoked, REGISTRY_SHARD, Redeem, Revoke,
        TrustError,
    },
};
use kiln_types::NodeId;

use crate::{
    LocalShards,
    leader::{Claimable, Inbox, LeaderCall},
    registry::{
        RegistryCommand,
        secrets::{self, NoSecret},
    },
    state::ShardState,
};

pub(super) type TrustReply<T> = Result<Result<T, TrustError>, NotLeader>;

pub(crate) fn add_routes(shards: &LocalShards, router: &mut Router) {
    shards.route(router, enrol);
    shards.route(router, revoke);
    shards.route(router, copy_revocation);
    shards.route(router, redeem);
    shards.route(router, invite);
    secrets::add_route(router);
    shards.route(router, |inbox, _, ListPeople| async move {
        inbox.ask_confirmed(|_, state| state.registry.people()).await
    });
    shards.route(router, |inbox, _, ListRevoked| async move {
        inbox.ask_confirmed(|_, state| state.registry.revoked().clone()).await
    });
}

pub(super) async fn commit(
    inbox: &Inbox,
    command: RegistryCommand,
    event: AuditEvent,
) -> Result<(), NotLeader> {
    let (command, event) = (Box::new(command), Some(event));
    inbox.call(|reply| LeaderCall::WriteRegistry { command, event, reply }).await
}

async fn enrol(inbox: Inbox, peer: Arc<Peer>, call: Enrol) -> TrustReply<u32> {
    let Enrol { name, role, request } = call;
    let event =
        AuditEvent::new(&peer.name, AuditAction::AddCredential, &name, role).in_request(request);
    let subject = Principal::from(&Peer { name, role });
    // A revocation, or an enrolment in another role, may commit beside this one. A generation is
    // given out only while the name is enrolled in it, since only then can it be revoked.
    loop {
        let asked = subject.clone();
        let check = move |state: &ShardState| {
            state.registry.may_enrol(&asked, role, has_joined(state, &asked))
        };
        if let Err(refusal) = inbox.ask_confirmed(move |_, state| check(state)).await? {
            return Ok(Err(refusal));
        }
        commit(&inbox, RegistryCommand::Enrol(subject.clone(), role), event.clone()).await?;
        let asked = subject.clone();
        let enrolled = inbox.ask(move |_, state| state.registry.enrolled_generation(&asked, role));
        if let Some(generation) = enrolled.await? {
            return Ok(Ok(generation));
        }
    }
}

async fn revoke(inbox: Inbox, peer: Arc<Peer>, call: Revoke) -> TrustReply<Option<u32>> {
    let Revoke { subject, only_if_known, fresh_generation } = call;
    if subject == Principal::from(&*peer) {
        return Ok(Err(TrustError::OwnCredential));
    }
    let asked = subject.clone();
    let knows = move |state: &ShardState| state.registry.knows(&asked) || has_joined(state, &asked);
    if only_if_known && !inbox.ask_confirmed(move |_, state| knows(state)).await? {
        return Ok(Ok(None));
    }
    let event = match &subject {
        Principal::Person(name) => AuditEvent::new(&peer.name, AuditAction::Revoke, name, "person"),
        Principal::Node(name) => AuditEvent::new(&peer.name, AuditAction::Revoke, name, "node"),
    };
    commit(&inbox, RegistryCommand::Revoke(subject.clone(), fresh_generation), event).await?;
    inbox.ask(move |_, state| Ok(Some(state.registry.generation(&subject)))).await
}

/// Shard 0 has the audit record already.
async fn copy_revocation(
    inbox: Inbox,
    _: Arc<Peer>,
    call: CopyRevocation,
) -> Result<(), NotLeader> {
    let CopyRevocation { shard, subject, generation } = call;
    if shard == REGISTRY_SHARD {
        return Ok(());
    }
    let command = Box::new(RegistryCommand::CopyRevocation(subject, generation));
    inbox.call(|reply| LeaderCall::WriteRegistry { command, event: None, reply }).await
}

/// The token is given out only once the invitation has witnesses, so no backup can have it without.
async fn invite(inbox: Inbox, peer: Arc<Peer>, mut invite: Invite) -> Result<(), NotLeader> {
    let (network, running) =
        inbox.ask(|leader, state| (leader.network(), leader.running_replicas(state))).await?;
    let secret = [(invite.id, invite.share.take_secret())].into();
    let running = secrets::hand_out(&network, &running, secret).await;
    if running.is_empty() {
        return Err(NotLeader);
    }
    let event = AuditEvent::new(&peer.name, AuditAction::InviteNode, &invite.name, "");
    let event = event.in_request(u128::from_le_bytes(invite.id) as u64);
    commit(&inbox, RegistryCommand::Invite(invite), event).await?;
    let command = Box::new(RegistryCommand::Witness(running));
    inbox.call(|reply| LeaderCall::WriteRegistry { command, event: None, reply }).await
}

/// The token's expiry is not checked here: its pass stops opening connections then.
async fn redeem(inbox: Inbox, peer: Arc<Peer>, redeem: Redeem) -> TrustReply<InvitationShare> {
    if peer.role != Role::Invitee {
        return Ok(Err(TrustError::TokenWithdrawn));
    }
    // Only the claim that can succeed is committed, or an invitee could flood the log.
    let (name, id) = (peer.name.clone(), redeem.id);
    match inbox.ask_confirmed(move |leader, state| leader.is_claimable(state, &name, id)).await? {
        Claimable::Yes => {
            let event = AuditEvent::new(&peer.name, AuditAction::RedeemInvitation, &peer.name, "");
            commit(&inbox, RegistryCommand::Redeem(peer.name.clone(), redeem.clone()), event)
                .await?;
        }
        Claimable::Closed => {}
        Claimable::NotYet => return Err(NotLeader),
        Claimable::Void => return Ok(Err(TrustError::TokenWithdrawn)),
    }
    let share =
        match inbox.ask(move |_, state| state.registry.share_for(&peer.name, &redeem)).await? {
            Ok(share) if !share.has_secret() => share,
            // An earlier format logged the whole share.
            answer => return Ok(answer),
        };
    let (network, running) =
        inbox.ask(|leader, state| (leader.network(), leader.running_replicas(state))).await?;
    match secrets::spend(network, running, id).await {
        Ok(secret) => Ok(Ok(share.with_secret(secret))),
        Err(NoSecret::NotYet) => Err(NotLeader),
        Err(NoSecret::Gone) => Ok(Err(TrustError::TokenWithdrawn)),
    }
}

fn has_joined(state: &ShardState, subject: &Principal) -> bool {
    let Principal::Node(name) = subject else { return false };
    state.ledger.roster().member(NodeId::from_name(name)).is_some()
}
