//! Answers the calls that read the audit log or add to it.

use kiln_net::Router;
use kiln_protocol::{
    NotLeader,
    audit::{AuditEvent, ReadAudit, ReportAction},
};

use crate::{
    LocalShards,
    leader::{Inbox, LeaderCall},
};

pub(crate) fn add_routes(shards: &LocalShards, router: &mut Router) {
    shards.route(router, |inbox, _, ReadAudit { before, .. }| async move {
        inbox.ask_confirmed(move |_, state| state.audit.page(before)).await
    });
    shards.route(router, |inbox, peer, report: ReportAction| async move {
        let ReportAction { action, target, detail, request, .. } = report;
        let event = AuditEvent::new(&peer.name, action, &target, detail).in_request(request);
        inbox.call(|reply| LeaderCall::Audit { event, reply }).await
    });
}

/// Call this before making the change, and make it only if this succeeds.
pub(crate) async fn record(inbox: &Inbox, event: Option<AuditEvent>) -> Result<(), NotLeader> {
    let Some(event) = event else { return Ok(()) };
    inbox.ask_audited(|_, _| ((), Some(event))).await
}
