//! Answers a client that pins or unpins a job. `ledger/retention/pins.rs` keeps the pins.

use std::sync::Arc;

use kiln_ledger::{Job, LedgerCommand};
use kiln_net::Peer;
use kiln_protocol::{
    audit::AuditAction,
    job_pins::{JobPin, PinChange, PinJob},
    watch::JobLookupError,
};

use super::{
    audit_log,
    lookup::{LookupReply, find},
};
use crate::{
    access::may_act_for,
    archive::JobDetail,
    audit,
    leader::{Inbox, Leader, LeaderCall},
    state::ShardState,
};

/// A job is charged to its owner's quota, so nobody else but an operator may keep it.
pub(super) async fn change(
    inbox: Inbox,
    peer: Arc<Peer>,
    PinJob { job, change }: PinJob,
) -> LookupReply<Option<JobPin>> {
    let pin = move |_: &Leader, ShardState { ledger, .. }: &ShardState| {
        let pins = ledger.pins();
        (pins.get(job, ledger.led_time()), pins.owner_of(job).cloned())
    };
    let (before, owner) = inbox.ask_confirmed(pin).await?;
    // A pin knows its job's owner, so it can be ended even if the job's record is lost.
    let owner = match owner {
        Some(owner) if may_act_for(&peer, &owner) => Ok(owner),
        Some(_) => Err(JobLookupError::Forbidden),
        None => {
            let owner = |job: &Job, _| Some(job.user.clone());
            find(&inbox, peer.clone(), job, JobDetail::Root, owner).await?
        }
    };
    let owner = match owner {
        Ok(owner) => owner,
        Err(error) => return Ok(Err(error)),
    };
    let (action, number) = match (change, before.map(|it| it.number)) {
        (PinChange::Keep(_), number) => (AuditAction::PinJob, number.unwrap_or(0)),
        (PinChange::End(number), current) if current == Some(number) => {
            (AuditAction::Unpin, number)
        }
        (PinChange::End(_), _) => return Ok(Ok(before)),
    };
    let event = audit::on_others(&peer, action, &owner, job).map(|it| it.in_request(number));
    audit_log::record(&inbox, event).await?;
    let command = Box::new(LedgerCommand::Pin { job, owner, change });
    inbox.call(|reply| LeaderCall::Commit { command, reply }).await?;
    inbox
        .ask(move |leader, state| match state.ledger.gone(job) {
            Some(gone) if matches!(change, PinChange::Keep(_)) => Err(JobLookupError::Gone(gone)),
            _ => Ok(pin(leader, state).0),
        })
        .await
}
