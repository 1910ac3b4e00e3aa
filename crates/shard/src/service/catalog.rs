//! Answers calls to a shard's catalog, and keeps each caller to what they may do there.

use std::sync::Arc;

use kiln_catalog::{AccountCommand, Answer, Command, Query, Reply, ShortCounts, WaitingWriters};
use kiln_net::{Peer, Role};
use kiln_protocol::{NotLeader, session::too_large_to_log};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::leader::{Inbox, LeaderCall};

pub(crate) async fn write(
    inbox: Inbox,
    peer: Arc<Peer>,
    mut command: Command,
    waiting: Arc<Mutex<WaitingWriters>>,
) -> Result<Reply, NotLeader> {
    let is_forbidden = command.is_for_nodes() && peer.role != Role::Node
        || command.is_for_operators() && peer.role == Role::User;
    if is_forbidden || command.is_oversized() || too_large_to_log(&command).is_some() {
        return Ok(Reply::Denied);
    }
    if peer.role == Role::User {
        command.confine_to(&peer.name);
    }
    inbox.report_gate.pass(&command).await;
    let room = inbox.log_budget.reserve(&command).await;
    let admission = match &command {
        Command::Account(AccountCommand::Admit(request)) => Some(request.clone()),
        _ => None,
    };
    let reply =
        inbox.call(|reply| LeaderCall::WriteCatalog { command, asker: peer, room, reply }).await?;
    Ok(match admission {
        Some(request) => waiting.lock().review(&request, reply, Instant::now().into_std()),
        None => reply,
    })
}

pub(crate) async fn read(inbox: Inbox, peer: Arc<Peer>, query: Query) -> Result<Answer, NotLeader> {
    let is_user = peer.role == Role::User;
    let query = if is_user { query.confined_to(&peer.name) } else { Some(query) };
    let answer = match query {
        None => Answer::Denied,
        Some(query @ Query::CountShort { .. }) if is_user => count_all(&inbox, query).await?,
        Some(query) => inbox.ask_confirmed(|_, state| state.catalog.query(query)).await?,
    };
    Ok(if is_user { answer.redacted() } else { answer })
}

/// Counts over all pages on a user's behalf. A page's cursor is a pack's id, which a user must not
/// see.
async fn count_all(inbox: &Inbox, mut query: Query) -> Result<Answer, NotLeader> {
    let mut total = ShortCounts::default();
    loop {
        let page = query.clone();
        let answer = inbox.ask_confirmed(|_, state| state.catalog.query(page)).await?;
        let (Answer::Counts { counts, next }, Query::CountShort { after, .. }) =
            (answer, &mut query)
        else {
            return Ok(Answer::Denied);
        };
        total += counts;
        *after = next;
        if next.is_none() {
            return Ok(Answer::Counts { counts: total, next });
        }
    }
}
