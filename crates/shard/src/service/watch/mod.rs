//! Answers the calls that list, inspect, explain and rerun jobs. None of this costs anything until
//! a client asks.

mod filter;
mod listing;
mod naming;
mod views;

use std::{sync::Arc, time::Duration};

use kiln_ledger::Submission;
use kiln_net::{Peer, Principal, Router, pool_of};
use kiln_protocol::{
    ExplainMisses, Leaders, NotLeader, ShardCall, SubmitError,
    audit::AuditAction,
    session::too_large_to_log,
    watch::{AttemptSnapshot, GetTasks, PEEK_ATTEMPTS, PeekVia, Rerun, WhyQueued},
};
use kiln_types::{JobId, Refusal};
use tokio::time::timeout;

use crate::{
    CachedCalls, LocalShards, NotAdmitted,
    access::{Asker, may_take_id},
    archive::JobDetail,
    audit,
    leader::{Applicant, Inbox, LeaderCall},
    registry::Registry,
    service::jobs::commit_submission,
    service::lookup::{LookupReply, find_current},
    state::ShardState,
};

const PEEK_WITHIN: Duration = Duration::from_secs(2);

impl LocalShards {
    pub(crate) fn add_watch_routes(&self, router: &mut Router) {
        self.route(router, listing::list);
        self.route(router, listing::search);
        self.route(router, listing::ids_between);
        self.route(router, naming::name);
        self.route(router, naming::name_object);
        self.route(router, naming::objects);
        self.route(router, |inbox, peer, call: GetTasks| async move {
            let page = find_current(
                &inbox,
                Asker::reader(peer),
                call.job,
                JobDetail::AllTasks,
                move |job, unix_us| Some(views::tasks(job, &call, unix_us)),
            );
            let page = page.await?;
            inbox
                .ask(|_, ShardState { ledger, .. }| {
                    let mut page = views::with_node_names(page?, ledger.roster());
                    page.job.pin = ledger.pins().get(page.job.id, ledger.led_time());
                    Ok(page)
                })
                .await
        });
        self.route(router, |inbox, peer, WhyQueued { task }| async move {
            let reader = Asker::reader(peer);
            let exists =
                find_current(&inbox, reader, task.job, JobDetail::for_task(task), move |job, _| {
                    job.tasks.contains_key(&task).then_some(())
                });
            let exists = exists.await?;
            let reason = inbox.ask(move |leader, state| {
                let (scheduler, ledger) = (leader.scheduler(), &state.ledger);
                let may_return = |node: &str| is_surely_admitted(&state.registry, node);
                exists.map(|()| {
                    scheduler.pending_reason(ledger, task, ledger.task(task)?, may_return)
                })
            });
            reason.await
        });
        // The answer tells of the owner's earlier jobs, so it is theirs alone even if this one is public.
        self.route(router, |inbox, peer, ExplainMisses { task }| async move {
            let calls = find_current(&inbox, peer, task.job, JobDetail::AllTasks, move |job, _| {
                CachedCalls::at_or_below(task, job)
            });
            Ok(match calls.await? {
                Ok(calls) => {
                    Ok(inbox.ask(|leader, _| leader.services()).await?.explain_misses(calls).await)
                }
                Err(error) => Err(error),
            })
        });
        let leaders = self.context().leaders.clone();
        self.route(router, move |inbox, peer, call| peek(inbox, peer, call, leaders.clone()));
        let this = self.clone();
        router.on_call(move |peer, call| rerun(this.clone(), peer, call));
    }
}

async fn peek(
    inbox: Inbox,
    peer: Arc<Peer>,
    PeekVia { job, node, mut peek }: PeekVia,
    leaders: Leaders,
) -> LookupReply<Option<Vec<AttemptSnapshot>>> {
    let reader = Asker::reader(peer);
    let may_look = find_current(&inbox, reader, job, JobDetail::Root, |_, _| Some(())).await?;
    let address = inbox.ask(move |_, state| {
        may_look.map(|()| state.ledger.roster().member(node).map(|member| member.info.node.address))
    });
    let address = match address.await? {
        Ok(Some(address)) => address,
        other => return Ok(other.map(|_| None)),
    };
    peek.0.truncate(PEEK_ATTEMPTS);
    peek.0.retain(|(attempt, ..)| attempt.task.job == job);
    let snapshots = timeout(PEEK_WITHIN, leaders.network().call(address, &peek)).await;
    Ok(Ok(snapshots.ok().and_then(Result::ok)))
}

/// The spec is taken from the ledger, because an inner task's arguments cannot be found by their
/// handles alone. The old job may no longer keep them, so they are admitted as a submit's are.
async fn rerun(
    shards: LocalShards,
    peer: Arc<Peer>,
    call: Rerun,
) -> LookupReply<Result<JobId, SubmitError>> {
    if !may_take_id(&peer, call.job) {
        return Ok(Ok(Err(SubmitError::Forbidden)));
    }
    let user: Arc<str> = peer.name.as_str().into();
    let inbox = shards.inbox_for(&peer, call.shard(shards.context().leaders.shard_count()))?;
    let applicant =
        Applicant { user: user.clone(), job: call.job, key: None, waited: Default::default() };
    let ticket = inbox.call(|reply| LeaderCall::Admit { applicant, reply });
    let Some(_ticket) = ticket.await? else { return Ok(Ok(Err(SubmitError::Overloaded))) };
    let _turn = shards.context().limiter.take(&peer).await;
    let (asker, reader) = (peer.clone(), Asker::reader(peer.clone()));
    let submission =
        find_current(&inbox, reader, call.task.job, JobDetail::AllTasks, move |job, _| {
            let event = audit::on_others(&asker, AuditAction::RerunTask, &job.user, call.task);
            let event = event.map(|it| it.in_request(u128::from_le_bytes(call.job.0) as u64));
            Some((
                Submission::rerun(job, call.task, call.job, user)?,
                job.trees_above(call.task),
                event,
            ))
        });
    let (mut submission, trees, event) = match submission.await? {
        Ok((Ok(submission), trees, event)) => (submission, trees, event),
        Ok((Err(refusal), ..)) => return Ok(Ok(Err(refusal.into()))),
        Err(error) => return Ok(Err(error)),
    };
    let services = inbox.ask(|leader, _| leader.services()).await?;
    let held = services.hold_epoch().await;
    let objects = Vec::from_iter(submission.objects_mut().map(|it| it.clone()));
    match services.admit_again(&submission.user, objects, trees).await {
        Ok(found) => submission.objects_mut().zip(found).for_each(|(old, new)| *old = new),
        Err(NotAdmitted::Refused(refusal)) => return Ok(Ok(Err(refusal.into()))),
        Err(NotAdmitted::Unavailable) => return Err(NotLeader),
    }
    if let Some(size_bytes) = too_large_to_log(&submission) {
        return Ok(Ok(Err(Refusal::OversizedArguments { size_bytes: size_bytes as u64 }.into())));
    }
    commit_submission(&inbox, &peer, submission, held, event).await.map(Ok)
}

/// Whether no revocation can have shut this node out. A pool's node also ends with its pool or its
/// operator, who is not on record, and only shard 0 knows if a revoked name was given again.
fn is_surely_admitted(registry: &Registry, node: &str) -> bool {
    pool_of(node).is_none() && registry.generation(&Principal::Node(node.into())) == 0
}
