//! Answers the calls that declare a pool, and that let its nodes join.

use std::sync::Arc;

use kiln_ledger::LedgerCommand;
use kiln_net::{Peer, Router, pool_prefix};
use kiln_protocol::{
    NotLeader,
    audit::{AuditAction, AuditEvent},
    pools::{InvitePool, JoinPool, MAX_POOLS, SetPool, SetPoolReply},
    trust::{Invite, REGISTRY_SHARD, TrustError},
};

use super::trust::{TrustReply, commit};
use crate::{
    LocalShards,
    leader::{Inbox, Leader, LeaderCall},
    registry::RegistryCommand,
    state::ShardState,
};

pub(super) fn add_routes(shards: &LocalShards, router: &mut Router) {
    shards.route(router, set);
    shards.route(router, join);
    shards.route(router, |inbox, peer, call: InvitePool| async move {
        let (Invite { name, id, .. }, detail) = (&call.invite, format!("up to {}", call.limit));
        let event = AuditEvent::new(&peer.name, AuditAction::InviteNode, name, detail);
        let event = event.in_request(u128::from_le_bytes(*id) as u64);
        commit(&inbox, RegistryCommand::InvitePool(call), event).await
    });
}

async fn set(inbox: Inbox, peer: Arc<Peer>, call: SetPool) -> Result<SetPoolReply, NotLeader> {
    let SetPool { shard, name, shape, version } = call.clone();
    let look = move |_: &Leader, state: &ShardState| {
        let roster = state.ledger.roster();
        match roster.pools().get(&call.name) {
            known if known == call.shape.as_ref() => SetPoolReply::Done,
            None if roster.pools().len() >= MAX_POOLS => SetPoolReply::TooMany,
            _ => SetPoolReply::Outdated(roster.pools_version()),
        }
    };
    let before = inbox.ask_confirmed(look.clone()).await?;
    if before != SetPoolReply::Outdated(version) {
        return Ok(before);
    }
    // That a pool was declared is recorded with its token.
    if shard == REGISTRY_SHARD && shape.is_none() {
        let event = AuditEvent::new(&peer.name, AuditAction::RemoveNode, &pool_prefix(&name), "");
        inbox.call(|reply| LeaderCall::Audit { event: event.in_request(version), reply }).await?;
    }
    let command = Box::new(LedgerCommand::SetPool { name, shape, version });
    inbox.call(|reply| LeaderCall::Commit { command, reply }).await?;
    inbox.ask(look).await
}

/// Only a token's pass has a pool's prefix for its name, and it stops opening connections when the
/// token expires.
async fn join(
    inbox: Inbox,
    peer: Arc<Peer>,
    JoinPool(application): JoinPool,
) -> TrustReply<String> {
    let (prefix, id, serial) = (peer.name.clone(), application.id, application.serial());
    let look =
        move |_: &Leader, state: &ShardState| state.registry.pool_share_for(&prefix, id, serial);
    let mut share = inbox.ask_confirmed(look.clone()).await?;
    if share == Ok(None) {
        let node = application.name_in(&peer.name);
        let event = AuditEvent::new(&peer.name, AuditAction::RedeemInvitation, &node, "");
        commit(&inbox, RegistryCommand::JoinPool { prefix: peer.name.clone(), id, serial }, event)
            .await?;
        share = inbox.ask(look).await?;
    }
    Ok(share.and_then(|share| {
        let certificates = share.and_then(|it| it.certify(&peer.name, &application).ok());
        certificates.ok_or(TrustError::TokenWithdrawn)
    }))
}
