//! Answers the calls about users' shares, limits and their seats, and jobs' priorities.

use std::sync::Arc;

use kiln_ledger::{Job, LedgerCommand};
use kiln_net::{Peer, Router};
use kiln_protocol::{
    NotLeader,
    audit::{AuditAction, AuditEvent},
    settings::{
        ChangeSetting, GetSettings, SEATS_SHARD, SeatTally, SetPriority, Setting, Settings,
        TradeSeats, UserShare,
    },
};

use super::{
    audit_log,
    lookup::{LookupReply, find},
};
use crate::{
    LocalShards,
    access::may_act_for,
    archive::JobDetail,
    audit,
    leader::{Inbox, Leader, LeaderCall},
    settings::SettingsCommand,
    state::ShardState,
};

pub(super) fn add_routes(shards: &LocalShards, router: &mut Router) {
    shards.route(router, change);
    shards.route(router, trade_seats);
    shards.route(router, set_priority);
    shards.route(router, |inbox, peer, GetSettings { .. }| async move {
        let read = move |leader: &Leader, state: &ShardState| {
            let mut shares = leader.policy(state);
            shares.retain(|user, _| may_act_for(&peer, user));
            let configured =
                shares.keys().filter(|it| !state.settings.has_share(it)).cloned().collect();
            Settings {
                version: state.settings.version,
                shares,
                configured,
                limits: state.settings.limits(),
            }
        };
        inbox.ask_confirmed(read).await
    });
}

async fn change(inbox: Inbox, peer: Arc<Peer>, call: ChangeSetting) -> Result<bool, NotLeader> {
    let ChangeSetting { shard, setting, version } = call;
    let (action, target, detail) = match &setting {
        Setting::Share { user, share } => {
            let words =
                |UserShare { weight, priority }| format!("weight {weight}, priority {priority}");
            (AuditAction::SetShare, user, share.map_or("as configured".into(), words))
        }
        Setting::Limit { name, seats } => {
            (AuditAction::SetLimit, name, seats.map_or("unlimited".into(), |it| it.to_string()))
        }
    };
    // Every shard is sent a share, so only one records it.
    let event = AuditEvent::new(&peer.name, action, target, detail).in_request(version);
    let event = (shard == SEATS_SHARD).then_some(event);
    let command = SettingsCommand::Change { setting: setting.clone(), version };
    inbox.call(|reply| LeaderCall::WriteSettings { command, event, reply }).await?;
    inbox.ask(move |_, state| state.settings.has_room_for(&setting)).await
}

/// A grant that has committed stays true, so even a leader that has been replaced may tell of one.
async fn trade_seats(
    inbox: Inbox,
    _: Arc<Peer>,
    TradeSeats { from, reports }: TradeSeats,
) -> Result<Vec<Option<SeatTally>>, NotLeader> {
    let names = Vec::from_iter(reports.iter().map(|report| report.name.clone()));
    let news = inbox.ask(move |_, state| {
        Vec::from_iter(reports.into_iter().filter(|report| state.settings.is_news(from, report)))
    });
    let reports = news.await?;
    if !reports.is_empty() {
        let command = SettingsCommand::TradeSeats { from, reports };
        inbox.call(|reply| LeaderCall::WriteSettings { command, event: None, reply }).await?;
    }
    let read = move |_: &Leader, state: &ShardState| {
        Vec::from_iter(names.iter().map(|name| state.settings.tally(name, from)))
    };
    match inbox.ask(read.clone()).await? {
        tallies if tallies.contains(&None) => inbox.ask_confirmed(read).await,
        tallies => Ok(tallies),
    }
}

async fn set_priority(
    inbox: Inbox,
    peer: Arc<Peer>,
    SetPriority { job, priority }: SetPriority,
) -> LookupReply<bool> {
    let if_live = |job: &Job, _| Some(job.outcome().is_none().then(|| job.user.clone()));
    let owner = match find(&inbox, peer.clone(), job, JobDetail::Root, if_live).await? {
        Ok(Some(owner)) => owner,
        other => return Ok(other.map(|_| false)),
    };
    let event =
        audit::on_others(&peer, AuditAction::SetPriority, &owner, format!("{job} {priority}"));
    audit_log::record(&inbox, event).await?;
    let command = Box::new(LedgerCommand::SetPriority { job, priority });
    inbox.call(|reply| LeaderCall::Commit { command, reply }).await?;
    Ok(Ok(true))
}
