//! Answers a client's submit, join, cancel and delete.

use std::sync::Arc;

use kiln_ledger::{Job, LedgerCommand, Submission};
use kiln_net::{Peer, Role};
use kiln_protocol::{
    CancelReply, DeleteReply, Ended, JOIN_POLL, JobGone, Join, JoinReply, NotLeader, ShardCall,
    Submit, SubmitError,
    audit::{AuditAction, AuditEvent},
    session::too_large_to_log,
    watch::JobLookupError,
};
use kiln_types::{
    Cap, Declaration, HoldEpoch, JobId, JobKey, Outcome, Platform, Refusal, Spec, TaskId,
};
use tokio::time::timeout;

use super::{
    audit_log,
    lookup::{audited, find, find_archived},
};
use crate::{
    LocalShards, NotAdmitted,
    access::{Asker, may_act_for, may_take_id},
    archive::JobDetail,
    audit,
    leader::{Applicant, Inbox, LeaderCall, SubmitReply},
};

/// Stands for a job's owner in the audit log. Nobody can have this name.
const UNKNOWN_OWNER: &str = "(unknown)";

/// Promise 5: a job is either refused here with a reason, or is in the ledger before the client is answered.
///
/// It waits for admission before it takes one of the user's call permits. Otherwise a user's queued
/// submits would block their cancels.
pub(super) async fn submit(
    shards: LocalShards,
    peer: Arc<Peer>,
    submit: Submit,
) -> Result<Result<JobId, SubmitError>, NotLeader> {
    let inbox = shards.inbox(submit.shard(shards.context().leaders.shard_count()))?;
    let user: Arc<str> = submit.user.as_deref().unwrap_or(&peer.name).into();
    if !may_act_for(&peer, &user) || !may_take_id(&peer, submit.job) {
        return Ok(Err(SubmitError::Forbidden));
    }
    if let Err(error) = submit.options.check() {
        return Ok(Err(error.into()));
    }
    if let Some(expiry) = submit.credential_expires_unix_s.filter(|_| peer.role != Role::Node) {
        inbox.credential_expiries.lock().insert(peer.name.as_str().into(), expiry);
    }
    let id = submit.job;
    let key = submit.key.as_deref().map(|key| JobKey::new(&user, key));
    let applicant = Applicant { user: user.clone(), job: id, key, waited: submit.waited };
    let ticket = inbox.call(|reply| LeaderCall::Admit { applicant, reply });
    let Some(_ticket) = ticket.await? else { return Ok(Err(SubmitError::Overloaded)) };
    let _turn = shards.context().limiter.take(&peer).await;
    let owner = user.clone();
    let look = inbox.ask(move |_, state| {
        (state.ledger.has_heavy_recent_jobs(&owner), state.ledger.moved_job(id, key))
    });
    let (is_heavy, moved) = look.await?;
    if let Some(job) = moved {
        return Ok(Err(SubmitError::KeyHasMoved(job)));
    }
    if is_heavy {
        inbox.make_way.notify_one();
    }
    let services = inbox.archive.services();
    let held = services.hold_epoch().await;
    let spec = match services.admit(&user, &submit).await {
        Ok(spec) if spec.grantable().allows(Cap::Native) => {
            Arc::new(Spec { platforms: vec![Platform::WITH_LINK_TABLES], ..spec })
        }
        Ok(spec) => Arc::new(spec),
        // A job may be kept for longer than its arguments are, and needs none of them to be found.
        Err(NotAdmitted::Refused(refusal @ Refusal::UnknownObject { .. })) => {
            let found = find_repeated(&inbox, peer.clone(), user, key, submit).await?;
            return Ok(found.ok_or(refusal.into()));
        }
        Err(NotAdmitted::Refused(refusal)) => return Ok(Err(refusal.into())),
        Err(NotAdmitted::Unavailable) => return Err(NotLeader),
    };
    let event = audit::on_others(&peer, AuditAction::SubmitAs, &user, id);
    let job = Submission {
        job: id,
        key,
        user,
        spec,
        reuse: submit.reuse,
        default_quota_bytes: 0,
        stand_ins: Vec::new(),
        secret: Default::default(),
        options: submit.options,
    };
    if let Some(size_bytes) = too_large_to_log(&job) {
        return Ok(Err(Refusal::OversizedArguments { size_bytes: size_bytes as u64 }.into()));
    }
    commit_submission(&inbox, &peer, job, held, event).await
}

/// The job that `submit` repeats, if its id or key finds one that made the same call.
async fn find_repeated(
    inbox: &Inbox,
    peer: Arc<Peer>,
    user: Arc<str>,
    key: Option<JobKey>,
    submit: Submit,
) -> Result<Option<JobId>, NotLeader> {
    inbox.confirm().await?;
    let own_id = submit.job;
    let Some(id) = inbox.ask(move |_, state| state.ledger.find_job(own_id, key)).await? else {
        return Ok(None);
    };
    if id != own_id {
        let command = Box::new(LedgerCommand::NoteRepeat { job: own_id, key, user: user.clone() });
        inbox.call(|reply| LeaderCall::Commit { command, reply }).await?;
    }
    let if_same = move |job: &Job, _| {
        let found = &job.tasks[0].spec;
        let (entrypoint, args) = (Declaration::name_in(&submit.entrypoint), submit.args.clone());
        let mut asked =
            Spec { module: submit.module.into(), entrypoint, args, ..Spec::clone(found) };
        submit.overrides.clone().apply(&mut asked.options);
        let is_same = job.user == user && job.reuse == submit.reuse && asked.hash() == found.hash();
        let is_same = is_same && job.options.is_found_by(&submit.options);
        (is_same && found.check(submit.allow).is_ok()).then_some(id)
    };
    Ok(find(inbox, peer, id, JobDetail::Root, if_same).await?.ok())
}

/// Puts a job in the ledger, unless its id or key finds one. Its objects have been held since the
/// epoch `held` opened.
pub(crate) async fn commit_submission(
    inbox: &Inbox,
    peer: &Arc<Peer>,
    mut job: Submission,
    held: HoldEpoch,
    event: Option<AuditEvent>,
) -> Result<Result<JobId, SubmitError>, NotLeader> {
    job.secret = inbox.archive.services().new_secret();
    job.default_quota_bytes = inbox.archive.services().default_quota_bytes(&job.user).await;
    if job.spec.grantable().allows(Cap::Native) {
        let platforms = inbox.ask(|_, state| {
            Platform::of_nodes(state.ledger.roster().members().map(|member| &member.info))
        });
        let listed = &mut Arc::make_mut(&mut job.spec).platforms;
        listed.retain(|&it| it == Platform::WITH_LINK_TABLES);
        listed.extend(platforms.await?);
    }
    let room = inbox.log_budget.reserve(&job).await;
    let job = Box::new(job);
    let reply = inbox.call(|reply| LeaderCall::Submit { job, held, event, room, reply });
    let (id, segment, job) = match reply.await? {
        SubmitReply::Decided(answer) => return Ok(answer),
        SubmitReply::Archived(id, segment, job) => (id, segment, job),
    };
    let compare = move |found: &Job, _| Some(SubmitReply::on_finding(id, found, &job));
    let asker = Asker::from(peer.clone());
    Ok(match find_archived(inbox, &asker, &segment, id, JobDetail::Root, compare).await? {
        Ok(answer) => answer,
        Err(JobLookupError::Gone(gone)) => Err(SubmitError::Gone(gone)),
        Err(JobLookupError::Unknown | JobLookupError::Forbidden) => Err(SubmitError::KeyInUse),
    })
}

/// An outcome never changes, so even a leader that has been replaced may give one. Any other answer needs a quorum.
///
/// It waits for the task's end before it takes one of the user's call permits. Otherwise a user
/// could join only a few jobs at once.
pub(super) async fn join(
    shards: LocalShards,
    peer: Arc<Peer>,
    call: Join,
) -> Result<JoinReply, NotLeader> {
    let (inbox, task) =
        (shards.inbox_for(&peer, call.shard(shards.context().leaders.shard_count()))?, call.task);
    let wait = inbox.call(|reply| LeaderCall::AwaitEnd { task, asker: peer.clone(), reply });
    match timeout(JOIN_POLL, wait).await {
        Ok(ended) => ended?,
        Err(_) => inbox.confirm().await?,
    }
    let _turn = shards.context().limiter.take(&peer).await;
    let (asker, reader) = (peer.clone(), Asker::reader(peer));
    let reply = find(&inbox, reader, task.job, JobDetail::for_task(task), move |job, _| {
        let reply = join_reply(job, task)?;
        let has_result = matches!(reply, JoinReply::Ended(_));
        let event = || audit::on_others(&asker, AuditAction::ReadJobs, &job.user, task.job);
        Some((reply, has_result.then(event).flatten()))
    });
    let reply = audited(&inbox, reply.await?).await?;
    Ok(reply.unwrap_or_else(|error| match error {
        JobLookupError::Gone(gone) => JoinReply::Gone(gone),
        JobLookupError::Unknown => JoinReply::Unknown,
        JobLookupError::Forbidden => JoinReply::Forbidden,
    }))
}

fn join_reply(job: &Job, id: TaskId) -> Option<JoinReply> {
    let (outcome, log) = match job.tasks.get(&id) {
        Some(task) => (task.outcome().cloned(), task.log.as_deref().cloned()),
        None => job.has_forgotten(id).then_some((Some(Outcome::Cancelled), None))?,
    };
    let Some(outcome) = outcome else { return Some(JoinReply::Pending(job.counts)) };
    let published = job.published.clone();
    Some(JoinReply::Ended(Ended { outcome, published, log, counts: job.counts }))
}

pub(super) async fn cancel(
    inbox: Inbox,
    peer: Arc<Peer>,
    task: TaskId,
) -> Result<CancelReply, NotLeader> {
    let owner = move |job: &Job, _| job.tasks.contains_key(&task).then(|| job.user.clone());
    let owner = match find(&inbox, peer.clone(), task.job, JobDetail::for_task(task), owner).await?
    {
        Ok(owner) => owner,
        Err(JobLookupError::Forbidden) => return Ok(CancelReply::Forbidden),
        Err(JobLookupError::Gone(JobGone::Unreadable)) => return Ok(CancelReply::Unreadable),
        Err(JobLookupError::Unknown | JobLookupError::Gone(_)) => return Ok(CancelReply::Unknown),
    };
    audit_log::record(&inbox, audit::on_others(&peer, AuditAction::CancelJob, &owner, task))
        .await?;
    inbox.call(|reply| LeaderCall::Cancel { task, reply }).await?;
    Ok(CancelReply::Acknowledged)
}

pub(super) async fn delete(
    inbox: Inbox,
    peer: Arc<Peer>,
    id: JobId,
) -> Result<DeleteReply, NotLeader> {
    // A leader that has been replaced might wrongly report that the job is still live.
    inbox.confirm().await?;
    let owner_if_ended = |job: &Job, _| Some(job.outcome().map(|_| job.user.clone()));
    let owner = match find(&inbox, peer.clone(), id, JobDetail::Root, owner_if_ended).await? {
        Ok(Some(owner)) => Some(owner),
        Ok(None) => return Ok(DeleteReply::Live),
        // The owner of an unreadable job is unknown, so only an operator may delete it.
        Err(JobLookupError::Gone(JobGone::Unreadable)) if peer.role != Role::User => None,
        Err(JobLookupError::Gone(JobGone::Unreadable)) => return Ok(DeleteReply::Unreadable),
        Err(JobLookupError::Forbidden) => return Ok(DeleteReply::Forbidden),
        Err(JobLookupError::Gone(_)) => return Ok(DeleteReply::Deleted),
        Err(JobLookupError::Unknown) => return Ok(DeleteReply::Unknown),
    };
    let is_pinned = || inbox.ask(move |_, state| state.ledger.pins().has(id));
    if is_pinned().await? {
        return Ok(DeleteReply::Pinned);
    }
    let target = owner.as_deref().unwrap_or(UNKNOWN_OWNER);
    audit_log::record(&inbox, audit::on_others(&peer, AuditAction::DeleteJob, target, id)).await?;
    let user = owner.unwrap_or_else(|| peer.name.as_str().into());
    let command = Box::new(LedgerCommand::Delete { job: id, user });
    inbox.call(|reply| LeaderCall::Commit { command, reply }).await?;
    // A pin may have come first in the log.
    let is_kept = inbox.ask(move |_, state| state.ledger.has_job(id)).await?;
    Ok(if is_kept { DeleteReply::Pinned } else { DeleteReply::Deleted })
}
