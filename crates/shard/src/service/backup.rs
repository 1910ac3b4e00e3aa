//! Answers the calls of `kiln cluster backup` and `restore`, which the `backup` crate makes.

use std::{collections::BTreeMap, sync::Arc};

use kiln_catalog::{Answer, Command, Pin, Query, Reply};
use kiln_ledger::{ArchivedJob, Job, LedgerCommand, Restoration, RestoredJob};
use kiln_net::{Peer, Principal, Router};
use kiln_protocol::{
    NotLeader,
    audit::{AuditAction, AuditEvent},
    backup::{
        ExportJob, ExportJobPins, ExportPins, ExportRegistry, ExportedJobPin, JobPage, JobRecords,
        JobRefusal, RestoreJobs, RestoreName, RestorePin,
    },
};
use kiln_types::{Handle, JobId};
use tokio::sync::Mutex;

use super::{
    audit_log,
    lookup::{LookupReply, find_current},
    trust,
};
use crate::{
    LocalShards,
    archive::{
        BlobError, JobDetail, StoredBlob, format, off_thread,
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
    // A huge job takes longer than a caller waits. So the work outlives the call, and the repeat waits
    // for its turn, and finds it done.
    let turn = Arc::new(Mutex::new(()));
    shards.route(router, move |inbox, peer, call: RestoreJobs| {
        let turn = turn.clone().lock_owned();
        async move {
            let turn = turn.await;
            let work = async move { (restore_jobs(inbox, peer, call).await, turn).0 };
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
        let (user, left) = (pins.owner_of(job)?.to_string(), pins.get(job, ledger.clock())?.left);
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
    RestoreName { enrolment, fresh_generation }: RestoreName,
) -> Result<(), NotLeader> {
    let (Principal::Person(name) | Principal::Node(name)) = &enrolment.subject;
    let detail = enrolment.role.map_or("revoked".into(), |role| role.to_string());
    let event = AuditEvent::new(&peer.name, AuditAction::Restore, name, detail);
    trust::commit(&inbox, RegistryCommand::Restore(enrolment, fresh_generation), event).await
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
    let unpinned = async || {
        let ids = ids.clone();
        let ask = inbox.ask_confirmed(move |_, ShardState { ledger, .. }| {
            let unpinned = ids.into_iter().filter(|&id| !ledger.pins().has(id));
            Vec::from_iter(unpinned.map(|id| (id, ledger.has_job(id), ledger.gone(id).is_some())))
        });
        ask.await
    };
    if unpinned().await?.is_empty() {
        return Ok(Vec::new());
    }
    let services = inbox.archive.services();
    let held = services.hold_epoch().await;
    let bundle = services.admit_again(&peer.name, vec![call.bundle.into()], Vec::new());
    bundle.await.map_err(|_| NotLeader)?;
    let (restoration, unreadable, _hold) = store(&inbox, call).await.map_err(|error| {
        tracing::warn!(%error, "cannot restore jobs yet");
        NotLeader
    })?;
    for ArchivedJob { id, user, .. } in restoration.jobs.iter().map(|it| &it.job) {
        let event = audit::on_others(&peer, AuditAction::RestorePin, user, id);
        audit_log::record(&inbox, event).await?;
    }
    let command = Box::new(LedgerCommand::Restore(Box::new(restoration)));
    let room = inbox.log_budget.reserve(&command).await;
    inbox.call(|reply| LeaderCall::Feed { command, held: Some(held), room, reply }).await?;
    let explain = |(id, is_here, has_gone)| match unreadable.get(&id) {
        Some(refusal) => Ok((id, JobRefusal::clone(refusal))),
        None if is_here => Ok((id, JobRefusal::TooManyPins)),
        None if has_gone => Ok((id, JobRefusal::Gone)),
        // One of the segment's holders has just gone down, so the caller asks again.
        None => Err(NotLeader),
    };
    unpinned().await?.into_iter().map(explain).collect()
}

/// Writes the jobs that can be read to a segment. Also returns the others, and the segment's hold.
async fn store(
    inbox: &Inbox,
    RestoreJobs { shard, shard_count, jobs, records, .. }: RestoreJobs,
) -> Result<(Restoration, BTreeMap<JobId, JobRefusal>, impl Send), BlobError> {
    let services = inbox.archive.services();
    let bytes = services.blobs().read(&records, 0..records.handle.len_bytes).await?;
    let encode = move || {
        let JobRecords { sections, objects } = postcard::from_bytes(&bytes).unwrap_or_default();
        let homes = objects.into_iter().map(|it| (it.handle, it.home)).collect();
        let (mut whole, mut restored, mut unreadable) = (Vec::new(), Vec::new(), BTreeMap::new());
        for (place, (id, pinned_for)) in jobs.into_iter().enumerate() {
            match assemble(id, sections.get(place).map_or(&[], |it| it), &homes) {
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
    let StoredBlob { object, receipts, hold } = services.blobs().write(None, bytes).await?;
    Ok((Restoration { jobs, file: layout.in_blob(object), receipts }, unreadable, hold))
}
