//! Answers the calls of `kiln cluster backup` and `restore`, which the `backup` crate makes.

use std::{collections::BTreeMap, sync::Arc};

use kiln_catalog::{Answer, Command, Pin, Query, Reply};
use kiln_ledger::{ArchivedJob, Job, LedgerCommand, Restoration, RestoredJob};
use kiln_net::{Peer, Principal, Router};
use kiln_protocol::{
    NotLeader,
    audit::{AuditAction, AuditEvent},
    backup::{
        ExportJob, ExportJobPins, ExportPins, ExportRegistry, ExportedJobPin, FreeKey, JobPage,
        JobRecords, JobRefusal, RestoreJobs, RestoreKeys, RestoreName, RestorePin,
    },
};
use kiln_types::{Handle, JobId, JobKey};
use tokio::sync::Mutex;

use super::{
    audit_log,
    lookup::{LookupReply, find_current},
    trust,
};
use crate::{
    LocalShards,
    access::may_act_for,
    archive::{
        BlobError, JobDetail, StoredBlob, ThirdCopy, format, off_thread,
        transfer::{PageDraft, assemble},
    },
    audit,
    leader::{Inbox, LeaderCall},
    registry::RegistryCommand,
    state::ShardState,
};

const PAGE_JOBS: usize = 2_048;

type Refused = Vec<(JobId, JobRefusal)>;

pub(super) fn add_routes(shards: &LocalShards, router: &mut Router) {
    shards.route(router, |inbox, _, ExportRegistry| async move {
        inbox.ask_confirmed(|_, state| state.registry.enrolments()).await
    });
    shards.route(router, |inbox, _, ExportPins { after, .. }| async move {
        inbox.ask_confirmed(move |_, state| pins(state, after)).await
    });
    shards.route(router, |inbox, _, ExportJobPins { after, .. }| async move {
        inbox.ask_confirmed(move |_, state| job_pins(state, after)).await
    });
    shards.route(router, export_job);
    shards.route(router, restore_name);
    shards.route(router, restore_pin);
    shards.route(router, |inbox, _, RestoreKeys { keys, .. }| async move {
        let command = Box::new(LedgerCommand::MoveKeys(keys));
        inbox.call(|reply| LeaderCall::Commit { command, reply }).await
    });
    shards.route(router, free_key);
    // A huge job takes longer than a caller waits. So the work outlives the call, and the repeat waits
    // for its turn, and finds the answer.
    let last = Arc::new(Mutex::new(None::<(u64, Refused)>));
    shards.route(router, move |inbox, peer, call: RestoreJobs| {
        let last = last.clone().lock_owned();
        async move {
            let (mut last, request) = (last.await, call.request);
            if let Some((_, refused)) = last.as_ref().filter(|it| it.0 == request) {
                return Ok(refused.clone());
            }
            let work = async move {
                let refused = restore_jobs(inbox, peer, call).await?;
                *last = Some((request, refused.clone()));
                Ok(refused)
            };
            tokio::spawn(work).await.map_err(|_| NotLeader)?
        }
    });
}

/// Both queries list the same pins in the same order, and the first has the shorter page.
fn pins(
    ShardState { catalog, .. }: &ShardState,
    after: Option<Handle>,
) -> Vec<(Option<String>, Pin)> {
    let queries = [Query::Pins { user: None, after }, Query::UserPins { after }];
    let [Answer::Pins(pins), Answer::UserPins(owners)] = queries.map(|it| catalog.query(it)) else {
        unreachable!("each query has one kind of answer")
    };
    owners.into_iter().map(|it| it.user).zip(pins).collect()
}

fn job_pins(ShardState { ledger, .. }: &ShardState, after: Option<JobId>) -> Vec<ExportedJobPin> {
    let pins = ledger.pins();
    let describe = |job| {
        let (user, left) =
            (pins.owner_of(job)?.to_string(), pins.get(job, ledger.led_time())?.left);
        Some(ExportedJobPin { job, user, left })
    };
    pins.jobs_after(after).take(PAGE_JOBS).filter_map(describe).collect()
}

async fn export_job(
    inbox: Inbox,
    peer: Arc<Peer>,
    ExportJob { job: id, from }: ExportJob,
) -> LookupReply<Option<JobPage>> {
    let cut = move |job: &Job, _| Some(PageDraft::of(id, job, from as usize));
    let draft = find_current(&inbox, peer, id, JobDetail::AllTasks, cut).await?;
    let encode = || draft.map(|it| it.map(PageDraft::encode));
    off_thread(inbox.archive.services(), encode).await.map_err(|_| NotLeader)
}

async fn restore_name(
    inbox: Inbox,
    peer: Arc<Peer>,
    RestoreName(enrolment): RestoreName,
) -> Result<(), NotLeader> {
    let (Principal::Person(name) | Principal::Node(name)) = &enrolment.subject;
    let detail = enrolment.role.map_or("revoked".into(), |role| role.to_string());
    let event = AuditEvent::new(&peer.name, AuditAction::Restore, name, detail);
    trust::commit(&inbox, RegistryCommand::Restore(enrolment), event).await
}

async fn free_key(
    inbox: Inbox,
    peer: Arc<Peer>,
    FreeKey { user, key, job }: FreeKey,
) -> Result<(), NotLeader> {
    let key = JobKey::new(&user, &key);
    // Only what changes something is committed, or a user could flood the log.
    let has_moved =
        inbox.ask_confirmed(move |_, state| state.ledger.moved_job(job, Some(key)) == Some(job));
    if !may_act_for(&peer, &user) || !has_moved.await? {
        return Ok(());
    }
    let command = Box::new(LedgerCommand::FreeKey(key, job));
    inbox.call(|reply| LeaderCall::Commit { command, reply }).await
}

async fn restore_pin(
    inbox: Inbox,
    peer: Arc<Peer>,
    RestorePin { user, pin }: RestorePin,
) -> Result<bool, NotLeader> {
    let event = user
        .as_ref()
        .and_then(|it| audit::on_others(&peer, AuditAction::RestorePin, it, pin.handle));
    audit_log::record(&inbox, event).await?;
    let version = inbox.ask_confirmed(|_, state| state.catalog.query(Query::Version));
    let Answer::Version(seen_version) = version.await? else { return Err(NotLeader) };
    let command = Command::Pin { pin, user, seen_version, claim: None };
    if command.is_oversized() {
        return Ok(false);
    }
    let room = inbox.log_budget.reserve(&command).await;
    match inbox.call(|reply| LeaderCall::WriteCatalog { command, asker: peer, room, reply }).await?
    {
        // The caller asks again.
        Reply::Outdated => Err(NotLeader),
        reply => Ok(reply == Reply::Done),
    }
}

async fn restore_jobs(
    inbox: Inbox,
    peer: Arc<Peer>,
    call: RestoreJobs,
) -> Result<Refused, NotLeader> {
    let ids = Vec::from_iter(call.jobs.iter().map(|it| it.0));
    let not_stored = |why: &dyn ToString| JobRefusal::NotStored(why.to_string());
    let held = inbox.archive.services().hold_epoch().await;
    let (restoration, mut unreadable, _hold) = match store(&inbox, call).await {
        Ok(stored) => stored,
        Err(error) => return Ok(ids.into_iter().map(|id| (id, not_stored(&error))).collect()),
    };
    let blob = restoration.file.object.handle;
    for ArchivedJob { id, user, .. } in restoration.jobs.iter().map(|it| &it.job) {
        let event = audit::on_others(&peer, AuditAction::RestorePin, user, id);
        audit_log::record(&inbox, event).await?;
    }
    let command = Box::new(LedgerCommand::Restore(Box::new(restoration)));
    let room = inbox.log_budget.reserve(&command).await;
    inbox.call(|reply| LeaderCall::Feed { command, held: Some(held), room, reply }).await?;
    let explain = inbox.ask(move |_, ShardState { ledger, .. }| {
        let refusal = |id| match ledger.archive().locate(id) {
            Some((_, segment)) if segment.file.object.handle == blob => {
                (!ledger.pins().has(id)).then_some(JobRefusal::TooManyPins)
            }
            _ if ledger.gone(id).is_some() => Some(JobRefusal::Gone),
            _ if ledger.job(id).is_some_and(|it| it.outcome().is_none()) => Some(JobRefusal::Live),
            _ => Some(not_stored(&"too few of the nodes that took it are still up")),
        };
        let explain = |id| Some((id, unreadable.remove(&id).or_else(|| refusal(id))?));
        ids.into_iter().filter_map(explain).collect()
    });
    explain.await
}

/// Writes the jobs that can be read to a segment. Also returns the others, and the segment's hold.
async fn store(
    inbox: &Inbox,
    RestoreJobs { shard, shard_count, jobs, records, .. }: RestoreJobs,
) -> Result<(Restoration, BTreeMap<JobId, JobRefusal>, impl Send), BlobError> {
    let services = inbox.archive.services();
    let bytes = services.blobs().read(&records, 0..records.handle.len_bytes).await?;
    let encode = move || {
        let JobRecords { jobs: records, objects } =
            postcard::from_bytes(&bytes).unwrap_or_default();
        let mut records = records.into_iter();
        let homes = objects.into_iter().map(|it| (it.handle, it.home)).collect();
        let (mut whole, mut restored, mut unreadable) = (Vec::new(), Vec::new(), BTreeMap::new());
        for (id, pinned_for) in jobs {
            match assemble(id, &records.next().unwrap_or_default(), &homes) {
                Ok(job) => {
                    let key = job.key().filter(|key| key.shard(shard_count) == shard);
                    restored.push(RestoredJob { job: ArchivedJob::of(id, &job), key, pinned_for });
                    whole.push((id, Arc::new(job)));
                }
                Err(refusal) => _ = unreadable.insert(id, refusal),
            }
        }
        (format::encode(&whole), restored, unreadable)
    };
    let ((bytes, layout, _), jobs, unreadable) = off_thread(services, encode).await?;
    let StoredBlob { object, receipts, hold } =
        services.blobs().write(None, bytes, ThirdCopy::IfRoom).await?;
    Ok((Restoration { jobs, file: layout.in_blob(object), receipts }, unreadable, hold))
}
