//! Answers the client that runs an open job. `protocol/open_jobs.rs` describes the calls.

use std::sync::Arc;

use kiln_ledger::{Job, LedgerCommand};
use kiln_net::{Peer, Router};
use kiln_protocol::{
    NotLeader, ShardCall, SubmitError,
    open_jobs::{
        AddTask, AwaitEnds, ENDS_POLL, Ends, MAX_REPORTED_TASKS, MAX_REPORTED_TEXT_BYTES, Report,
        Verdict, numbered_child,
    },
    session::{fit_in_frame, too_large_to_log},
    watch::JobLookupError,
};
use kiln_types::{Cap, HoldEpoch, JobId, Refusal, Spec};
use tokio::time::timeout;

use super::lookup::{LookupReply, find};
use crate::{
    LocalShards, NotAdmitted,
    archive::JobDetail,
    leader::{Inbox, LeaderCall},
};

const MAX_ENDS: usize = 1_000;

pub(super) fn add_routes(shards: &LocalShards, router: &mut Router) {
    shards.route(router, add_task);
    shards.route(router, report);
    let shards = shards.clone();
    router.on_call(move |peer, call| await_ends(shards.clone(), peer, call));
}

/// Shows `view` an open job, if it is the caller's own. Not even an operator may speak for its client.
async fn find_own<T: Send + 'static>(
    inbox: &Inbox,
    peer: Arc<Peer>,
    id: JobId,
    view: impl FnOnce(&Job) -> T + Clone + Send + 'static,
) -> LookupReply<T> {
    let caller = peer.clone();
    let if_own =
        move |job: &Job, _| job.is_open().then(|| (*job.user == caller.name).then(|| view(job)));
    let found = find(inbox, peer, id, JobDetail::Root, if_own).await?;
    Ok(found.and_then(|it| it.ok_or(JobLookupError::Forbidden)))
}

/// Promise 5: the task is refused with a reason, or is in the ledger before the client is answered.
async fn add_task(
    inbox: Inbox,
    peer: Arc<Peer>,
    AddTask { call, number }: AddTask,
) -> LookupReply<Result<(), SubmitError>> {
    let root = match find_own(&inbox, peer.clone(), call.job, |it| it.tasks[0].spec.clone()).await?
    {
        Ok(root) => root,
        Err(error) => return Ok(Err(error)),
    };
    let refuse = |refusal: Refusal| Ok(Ok(Err(refusal.into())));
    let services = inbox.archive.services();
    let held = services.hold_epoch().await;
    let mut spec = match services.admit(&peer.name, &call).await {
        Ok(spec) => Spec { nans: root.nans, ..spec },
        Err(NotAdmitted::Refused(refusal)) => return refuse(refusal),
        Err(NotAdmitted::Unavailable) => return Err(NotLeader),
    };
    if spec.grantable().allows(Cap::Native) {
        spec.platforms = root.platforms.clone();
    }
    if let Err(refusal) = spec.check(root.grantable()) {
        return refuse(refusal);
    } else if let Some(size_bytes) = too_large_to_log(&spec) {
        return refuse(Refusal::OversizedArguments { size_bytes: size_bytes as u64 });
    }
    let task = numbered_child(call.job, number);
    commit(&inbox, LedgerCommand::AddTask { task, spec: spec.into() }, Some(held)).await?;
    // The ledger leaves it out if the shard has no room just now.
    let is_left_out = inbox.ask(move |_, state| {
        state.ledger.awaits_client(task.job) && state.ledger.task(task).is_none()
    });
    Ok(Ok(if is_left_out.await? { Err(SubmitError::Overloaded) } else { Ok(()) }))
}

async fn report(inbox: Inbox, peer: Arc<Peer>, mut call: Report) -> LookupReply<()> {
    if let Err(error) = find_own(&inbox, peer, call.job, |_| ()).await? {
        return Ok(Err(error));
    }
    let cut = |text: &mut String| text.truncate(text.floor_char_boundary(MAX_REPORTED_TEXT_BYTES));
    call.tasks.truncate(MAX_REPORTED_TASKS);
    for task in &mut call.tasks {
        task.error.iter_mut().chain([&mut task.name]).for_each(cut);
    }
    if let Some(Verdict::Failed(reason)) = &mut call.verdict {
        cut(reason);
    }
    commit(&inbox, LedgerCommand::Report(call), None).await.map(Ok)
}

async fn commit(
    inbox: &Inbox,
    command: LedgerCommand,
    held: Option<HoldEpoch>,
) -> Result<(), NotLeader> {
    let (room, command) = (inbox.log_budget.reserve(&command).await, Box::new(command));
    inbox.call(|reply| LeaderCall::Feed { command, held, room, reply }).await
}

/// Like a join, it needs a quorum only to say that nothing has ended, and waits before it takes a permit.
async fn await_ends(shards: LocalShards, peer: Arc<Peer>, call: AwaitEnds) -> LookupReply<Ends> {
    let inbox = shards.inbox_for(&peer, call.shard(shards.context().leaders.shard_count()))?;
    let AwaitEnds { job, known_count } = call;
    let wait = inbox.call(|reply| LeaderCall::AwaitEnds { call, asker: peer.clone(), reply });
    match timeout(ENDS_POLL, wait).await {
        Ok(woken) => woken?,
        Err(_) => inbox.confirm().await?,
    }
    let _turn = shards.context().limiter.take(&peer).await;
    let list = move |job: &Job| match job.outcome() {
        Some(outcome) => Ends::Job(outcome.clone()),
        None => {
            let mut ends = Vec::from_iter(job.ends_after(known_count).take(MAX_ENDS));
            ends.truncate(fit_in_frame(ends.iter()));
            Ends::Tasks(ends)
        }
    };
    find_own(&inbox, peer, job, list).await
}
