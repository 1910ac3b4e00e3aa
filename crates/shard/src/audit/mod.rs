//! Records what operators ask of a shard, and lets them read that back.
//!
//! A record is proposed just ahead of the change that it describes, to the same log. So no change
//! commits without its record, and none waits for it. Nothing that an ordinary user asks is recorded,
//! refusals included, so no user can push records out.

mod log;

use kiln_catalog::{AccountCommand, Catalog, Command, UNLIMITED_BYTES};
use kiln_ledger::Roster;
use kiln_net::{Peer, Role};
use kiln_protocol::{
    DrainStep,
    audit::{AuditAction, AuditEvent},
};
use kiln_types::{NodeId, ShardId};
pub(crate) use log::AuditLog;

/// The event for something that `peer` does to what `owner` owns, unless they are the owner.
pub(crate) fn on_others(
    peer: &Peer,
    action: AuditAction,
    owner: &str,
    what: impl ToString,
) -> Option<AuditEvent> {
    let is_recorded = peer.role != Role::User && peer.name != owner;
    is_recorded.then(|| AuditEvent::new(&peer.name, action, owner, what))
}

/// Every shard is sent each step of a drain, so only shard 0 records it.
pub(crate) fn on_node(
    roster: &Roster,
    peer: &Peer,
    shard: ShardId,
    node: NodeId,
    step: DrainStep,
) -> Option<AuditEvent> {
    let member = roster.member(node).filter(|_| shard == ShardId(0))?;
    let action = match step {
        DrainStep::Begin => AuditAction::DrainNode,
        DrainStep::Evict => AuditAction::EvictAttempts,
        DrainStep::Undo => AuditAction::UndrainNode,
        DrainStep::Forget => AuditAction::RemoveNode,
    };
    Some(AuditEvent::new(&peer.name, action, &member.info.name, ""))
}

/// The events for a write to the catalog.
pub(crate) fn on_catalog(catalog: &Catalog, peer: &Peer, command: &Command) -> Vec<AuditEvent> {
    let on_quota = |user: &str, quota_bytes| {
        let quota = match quota_bytes {
            None => "default".into(),
            Some(UNLIMITED_BYTES) => "unlimited".into(),
            Some(quota_bytes) => format!("{quota_bytes} bytes"),
        };
        vec![AuditEvent::new(&peer.name, AuditAction::SetQuota, user, quota)]
    };
    match command {
        _ if catalog.is_overtaken(command) => Vec::new(),
        Command::Account(AccountCommand::SetQuota { user, quota_bytes, .. }) => {
            on_quota(user, *quota_bytes)
        }
        Command::Account(AccountCommand::RestoreQuota { user, quota_bytes }) => {
            on_quota(user, Some(*quota_bytes))
        }
        Command::Unpin { handle, user, seen_version } if peer.role == Role::Operator => {
            let is_ended = |owner: &&str| user.as_deref().is_none_or(|user| user == *owner);
            let owners = catalog.users_pinning(handle).filter(is_ended);
            let events =
                owners.filter_map(|owner| on_others(peer, AuditAction::Unpin, owner, handle));
            events.map(|event| event.in_request(*seen_version)).collect()
        }
        _ => Vec::new(),
    }
}
