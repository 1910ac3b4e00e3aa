//! Runs one attempt from start to finish, in three steps:
//!
//! 1. `prepare` fetches the module and the start of the inputs, and reserves memory, on the bulk runtime.
//! 2. `compute` takes a slot and runs the guest, on a guest thread.
//! 3. `report` makes the result durable, and gives it to the worker for the ledger.
//!
//! A small job's attempts use the express runtime in place of the bulk one (`net/express.rs`).
//!
//! For a native command, `native::compute` takes the place of the first two.

use std::{ops::Range, sync::Arc, time::Duration};

use futures::FutureExt;
use kiln_net::express::{Class, Pass};
use kiln_protocol::{events::AttemptReport, session::HealthCheck};
use kiln_sandbox::Module;
use kiln_store::{Durability, Scratch, StoreError, inline_log};
use kiln_types::{
    Cap, Failure, FailureKind, Home, MAX_INLINE_BYTES, MAX_INLINE_LOG_BYTES, NamesDigest, Object,
    Outcome, Payload, Publication, Receipt, Spec, Stopped,
};
use kiln_worker::Attempt;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{sleep, timeout},
};

use super::{
    MAX_RENEWALS,
    context::NodeContext,
    host::AttemptHost,
    native,
    recovery::{await_earlier_packs, outwait_loss, restore, with_recovery_and_retry},
    store_errors::{classify, classify_module_error, unstorable},
    throttle::LoadThrottle,
    waiting_writes::yield_while_writes_wait,
};
use crate::{
    inputs::{Inputs, inputs_to_prefetch},
    modules::ModuleError,
};

/// A task starts after this long even if its inputs are still on their way.
const PREFETCH_WAIT: Duration = Duration::from_secs(2);
/// A node that cannot run an attempt waits this long to hand it back, in case it is chosen again.
const GIVE_UP_PAUSE: Duration = Duration::from_millis(250);
const MAX_PAUSES: u32 = 20;

pub(crate) struct NodeRunner(pub(crate) Arc<NodeContext>);

/// Waking a thread costs more than an empty task does, so an attempt visits the bulk runtime only
/// if it has something to fetch or to store.
impl kiln_worker::Runner for NodeRunner {
    fn run(&self, attempt: Attempt) {
        let host = Arc::new(AttemptHost::new(self.0.clone(), attempt));
        let inputs = inputs_to_prefetch(host.attempt.spec());
        let spec = host.attempt.spec().clone();
        let may_wait = host.attempt.follows_a_miss()
            || host.attempt.must_reserve_memory()
            || follows_lost_attempts(&host.attempt);
        match self.0.modules.sandbox.loaded(spec.module.handle) {
            _ if spec.is_native() => drop(self.0.bulk.spawn(until_stopped(host, run_native))),
            Some(module) if inputs.is_empty() && !may_wait => compute(host, module, spec),
            _ => {
                let lengths = inputs.iter().map(|(_, range)| range.end.saturating_sub(range.start));
                let (pass, turn) = pass_to_prepare(&host, &inputs);
                pass.charge(lengths.fold(0, u64::saturating_add));
                let prepared = until_stopped(host, move |host| prepare(host, inputs));
                pass.spawn(prepared.map(|()| drop(turn)));
            }
        }
    }

    fn is_throttling(&self) -> bool {
        self.0.throttle.as_ref().is_some_and(LoadThrottle::has_throttled_recently)
    }

    fn failed_checks(&self) -> Vec<HealthCheck> {
        let disk = self.0.store.has_disk_failed().then_some(HealthCheck::Disk);
        let compiler = self.0.modules.compiler_check.has_failed().then_some(HealthCheck::Compiler);
        let memory = self.0.memory_check.has_failed().then_some(HealthCheck::Memory);
        // This comes first, since it makes the others fail too.
        let descriptors = self.0.descriptor_check.has_failed().then_some(HealthCheck::Descriptors);
        let native = self.0.native_check.as_ref().and_then(|it| it.failed());
        [descriptors, disk, compiler, memory, native].into_iter().flatten().collect()
    }
}

/// A large job waits for its critical path, so the inputs of a task on that are express too. In some jobs
/// every task is, so a node does that for only one at a time.
fn pass_to_prepare(
    host: &AttemptHost,
    inputs: &Inputs,
) -> (Pass, Option<SemaphorePermit<'static>>) {
    static TURN: Semaphore = Semaphore::const_new(1);
    let AttemptHost { node, attempt, pass, .. } = host;
    let is_critical = !attempt.is_job_small() && attempt.hint().is_critical() && !inputs.is_empty();
    match is_critical.then(|| TURN.try_acquire().ok()).flatten() {
        Some(turn) => (Pass::new(Class::Express, node.bulk.clone()), Some(turn)),
        None => (pass.clone(), None),
    }
}

/// Whether it recomputes an attempt that could link to the packs of earlier ones.
fn follows_lost_attempts(attempt: &Attempt) -> bool {
    attempt.recomputes().is_some_and(|it| !it.earlier.is_empty())
}

async fn until_stopped<F: Future>(
    host: Arc<AttemptHost>,
    work: impl FnOnce(Arc<AttemptHost>) -> F,
) {
    tokio::select! {
        biased;
        _ = host.attempt.stopped() => {}
        _ = work(host.clone()) => {}
    }
}

async fn run_native(host: Arc<AttemptHost>) {
    let spec = with_readable_arguments(&host).await;
    match native::compute(&host, &spec).await {
        Ok(outcome) => report(host, outcome).await,
        // Each try may exhaust the machine again, so they get further apart.
        Err(Stopped) => sleep(GIVE_UP_PAUSE * host.attempt.id().number.min(MAX_PAUSES)).await,
    }
}

async fn prepare(host: Arc<AttemptHost>, inputs: Vec<(Object, Range<u64>)>) {
    let node = &host.node;
    // It takes no memory yet, which the recomputations that it waits for may need.
    if follows_lost_attempts(&host.attempt)
        && await_earlier_packs(&host.scratch, &host.attempt).await.is_err()
    {
        return sleep(GIVE_UP_PAUSE).await;
    }
    // Only a task's first attempt is throttled, so that no task waits twice.
    if let Some(throttle) = &node.throttle
        && !inputs.is_empty()
        && host.attempt.id().number == 1
        && !host.attempt.hint().is_urgent()
    {
        throttle.await_room(host.attempt.job_attempts()).await;
    }
    let prefetch = timeout(PREFETCH_WAIT, host.ahead.start(&inputs));
    let load = || node.store.test_disk_during(node.modules.load(&host.attempt));
    let load = outwait_loss(&node.store, &host.attempt, load, ModuleError::is_loss);
    let (module, spec, _) = tokio::join!(load, with_readable_arguments(&host), prefetch);
    match module {
        Ok(module) => {
            // Attempts that waited on the guests' threads would start as many of those, and each
            // takes memory of its own.
            if unless_evicted(&module, &host.attempt, host.attempt.reserve_memory()).await.is_ok() {
                compute(host, module, spec);
            }
        }
        Err(error) => {
            let refusal = classify_module_error(&host.attempt, error);
            fail_or_give_up(&host.attempt, refusal.map(|it| Failure::from(it).into())).await
        }
    }
}

/// The attempt's spec. If an earlier attempt has missed some data, each argument that cannot be read
/// is replaced by another copy, if there is one. Otherwise the result would link to the lost one.
async fn with_readable_arguments(host: &AttemptHost) -> Arc<Spec> {
    let mut spec = host.attempt.spec().clone();
    if host.attempt.follows_a_miss() {
        let arguments = &mut Arc::make_mut(&mut spec).args.objects;
        // If this fails, the attempt meets the loss as the last one did.
        _ = host.scratch.relocate_unreadable(arguments).await;
    }
    spec
}

fn compute(host: Arc<AttemptHost>, module: Module, spec: Arc<Spec>) {
    let (node, pass) = (host.node.clone(), host.pass.clone());
    let run = until_stopped(host, async move |host| {
        let node = &host.node;
        let guest = async {
            host.attempt.take_slot().await?;
            host.ahead.note_arguments(&spec.args.objects);
            node.modules.sandbox.run(&module, spec, host.clone()).await
        };
        let Ok(outcome) = unless_evicted(&module, &host.attempt, guest).await else {
            if host.was_refused_memory.get().is_some() {
                sleep(GIVE_UP_PAUSE).await;
            }
            return None;
        };
        let mut report = Box::pin(until_stopped(host.clone(), |host| report(host, outcome)));
        if report.as_mut().now_or_never().is_none() {
            host.pass.spawn(report);
        }
        Some(())
    });
    node.modules.sandbox.spawn(node.bulk.clone(), pass.apply_to(run)).detach();
}

/// Hands the attempt back if another user needs the memory that its module takes.
async fn unless_evicted<T>(
    module: &Module,
    attempt: &Attempt,
    work: impl Future<Output = Result<T, Stopped>>,
) -> Result<T, Stopped> {
    tokio::select! {
        biased;
        ended = work => ended,
        () = module.evicted() => {
            tracing::info!(attempt = %attempt.id(), "evicting an attempt to free its module");
            attempt.give_up();
            Err(Stopped)
        }
    }
}

async fn report(host: Arc<AttemptHost>, outcome: Outcome) {
    let (store, attempt) = (&host.node.store, &host.attempt);
    if matches!(outcome, Outcome::Succeeded(_)) {
        host.result_prefetch.save(&host.node, attempt, &host.ahead);
    }
    let stored = yield_while_writes_wait(store, attempt, false, async {
        host.spawns.sent(std::future::ready(())).await;
        let (published, log) = host.take_effects();
        let work = || prepare_report(&host, &outcome, &published, &log);
        match with_recovery_and_retry(store, attempt, work).await {
            Ok(report) => Ok(report),
            Err(error) => {
                let failure = unstorable("its result", classify(attempt, error)?);
                let report = prepare_report(&host, &failure, &[], &log).await;
                report.map_err(|error| classify(attempt, error).err().unwrap_or(Stopped))
            }
        }
    });
    match stored.await {
        Ok(mut report) => {
            report.is_private = host.is_private.get().is_some();
            host.spawns.observer.save(&report.outcome);
            host.node.trace.offered(&host.attempt, &host.node.bulk);
            host.attempt.finish(report);
        }
        Err(Stopped) => sleep(GIVE_UP_PAUSE).await,
    }
}

/// Finishes the attempt with `failure`, if there is one. Otherwise this only pauses, and the
/// attempt is released to its leader when it is dropped.
async fn fail_or_give_up(attempt: &Attempt, failure: Result<Outcome, Stopped>) {
    match failure {
        Ok(outcome) => attempt.finish(outcome.into()),
        Err(Stopped) => sleep(GIVE_UP_PAUSE).await,
    }
}

/// Returns a report that can be sent at once. One part of it may wait for minutes, as for disk space,
/// while the others' holds and names lapse. Then all of it is stored again,
/// which writes nothing new.
async fn prepare_report(
    host: &AttemptHost,
    outcome: &Outcome,
    published: &[Publication],
    log: &[u8],
) -> Result<AttemptReport, StoreError> {
    let (store, mut renewals) = (&host.node.store, 0);
    loop {
        let date = store.date_holds().await;
        let mut report = store_results(host, outcome.clone(), published.to_vec(), log).await?;
        _ = host.attempt.await_room_to_finish(&report).await;
        report.held = (!report.receipts.is_empty()).then_some(date.epoch);
        if report.held.is_none() || store.is_fresh(date) || renewals == MAX_RENEWALS {
            return Ok(report);
        }
        renewals += 1;
    }
}

/// Promise 1, on the node: all that a report refers to is on two disks before it is sent.
async fn store_results(
    host: &AttemptHost,
    outcome: Outcome,
    published: Vec<Publication>,
    log: &[u8],
) -> Result<AttemptReport, StoreError> {
    // All of these stay in memory until the report is sent, and there are two copies of the names
    // and the log.
    let is_small = |it: &&Publication| it.object.handle.len_bytes <= MAX_INLINE_BYTES as u64;
    let unspilled =
        published.iter().filter(is_small).filter(|it| !matches!(it.object.home, Home::Inline(_)));
    let unspilled = unspilled.map(|it| it.object.handle.len_bytes as usize);
    let names_bytes: usize = published.iter().map(Publication::size_bytes).chain(unspilled).sum();
    let held_bytes = outcome.size_bytes() + 2 * (names_bytes + log.len());
    host.attempt.set_memory(held_bytes as u64);
    let mut report = AttemptReport::from(outcome);
    // Timing decides whether the guest's own write is refused for quota, or only the storing of its
    // result. Both must give the same kind of failure.
    if let Outcome::Failed(failure) = &mut report.outcome
        && failure.kind == FailureKind::Error
        && host.scratch.is_over_quota()
    {
        Arc::make_mut(failure).kind = FailureKind::OverQuota;
    }
    if let Outcome::Succeeded(payload) = &mut report.outcome {
        // A job's result is an output, like the names that it publishes.
        let is_root = host.attempt.id().task.is_root();
        let durability = if is_root { Durability::Output } else { Durability::Result };
        let (names, mut outputs): (Vec<_>, Vec<_>) =
            published.into_iter().map(|it| (it.name, it.object)).unzip();
        let mut result = Payload::clone(payload);
        // Which blobs were spilled depends on timing, so it must not decide what goes in which pack.
        host.unspill(result.objects.iter_mut().chain(&mut outputs).collect()).await?;
        host.scratch.spill(result.excess_inline_blobs(), durability).await?;
        let ((objects, receipts), (outputs, output_receipts), staged) = tokio::try_join!(
            host.scratch.persist(&result.objects, durability),
            host.scratch.persist(&outputs, Durability::Output),
            confirm_staged_names(host, &names, held_bytes),
        )?;
        let given = if is_root { &objects[..] } else { &[] };
        host.scratch.charge_outputs(&[given, &outputs].concat()).await?;
        *payload = Arc::new(Payload { value: result.value, objects, tasks: Vec::new() });
        report.confirmed_names = staged.digest;
        report.published = [publications(names, outputs), staged.moved].concat();
        report.receipts = [receipts, output_receipts, staged.receipts].concat();
        report.writer = host.scratch.writer_id();
        report.cuts = host.scratch.cuts();
    }
    if let Some(original) = host.attempt.recomputes() {
        // Its names and its log are left out, since the original's have been accepted.
        report.published.clear();
        if let Outcome::Succeeded(payload) = &report.outcome
            && let Some(failure) = restore(&host.scratch, original, &payload.objects).await?
        {
            report.outcome = failure;
        }
        return Ok(report);
    }
    if !log.is_empty() {
        match store_log(host, log).await {
            Ok((mut stored, receipts)) => {
                report.log = stored.pop();
                report.receipts.extend(receipts);
            }
            Err(error) if error.is_transient() => return Err(error),
            Err(error) => report.log = Some(log_for_ledger(log, &error)?),
        }
    }
    Ok(report)
}

#[derive(Default)]
struct ConfirmedNames {
    /// `None` if the attempt can have no such names.
    digest: Option<NamesDigest>,
    /// The names whose objects are now found only in other packs. The root must publish those
    /// again, or the job would not keep those packs.
    moved: Vec<Publication>,
    receipts: Vec<Receipt>,
}

/// The names that a root's descendants published appear when it ends, which may be long after
/// their objects were stored. So it confirms their copies as if they were part of its result.
/// Its `own` names replace any equal ones. Three copies of the rest are kept meanwhile, on top of
/// the attempt's `held_bytes`.
async fn confirm_staged_names(
    host: &AttemptHost,
    own: &[String],
    held_bytes: usize,
) -> Result<ConfirmedNames, StoreError> {
    let spec = host.attempt.spec();
    let may_have_any = host.spawns.has_sent_any() && (spec.caps | spec.grants).allows(Cap::Publish);
    if !(host.attempt.id().task.is_root() && may_have_any) {
        return Ok(ConfirmedNames::default());
    }
    let staged = host.attempt.staged_names().await;
    let mut staged = staged.map_err(|error| StoreError::Unavailable(error.to_string()))?;
    let digest = Some(NamesDigest::of(&staged));
    own.iter().for_each(|name| _ = staged.remove(name));
    let staged_bytes: usize = staged.iter().map(|(name, it)| name.len() + it.size_bytes()).sum();
    host.attempt.set_memory((held_bytes + 3 * staged_bytes) as u64);
    let objects = Vec::from_iter(staged.values().cloned());
    let (confirmed, mut receipts) = host.scratch.persist(&objects, Durability::Result).await?;
    let has_moved = |old: &Object, new: &Object| match (&old.home, &new.home) {
        (Home::Pack { pack: old, .. }, Home::Pack { pack: new, .. }) => old != new,
        _ => false,
    };
    let moved = staged.into_iter().zip(confirmed).filter(|((_, old), new)| has_moved(old, new));
    let (names, moved): (Vec<_>, Vec<_>) = moved.map(|((name, _), new)| (name, new)).unzip();
    let (moved, more_receipts) = host.scratch.persist(&moved, Durability::Output).await?;
    receipts.extend(more_receipts);
    Ok(ConfirmedNames { digest, moved: publications(names, moved), receipts })
}

fn publications(names: Vec<String>, objects: Vec<Object>) -> Vec<Publication> {
    names.into_iter().zip(objects).map(|(name, object)| Publication { name, object }).collect()
}

/// A log that fits neither in the quota nor in the ledger uses the quota's margin.
async fn store_log(
    host: &AttemptHost,
    log: &[u8],
) -> Result<(Vec<Object>, Vec<Receipt>), StoreError> {
    match store_log_in(&host.scratch, host, log).await {
        Err(StoreError::OverQuota(_)) if log.len() > MAX_INLINE_LOG_BYTES => {
            store_log_in(host.beyond_quota(), host, log).await
        }
        stored => stored,
    }
}

async fn store_log_in(
    scratch: &Scratch,
    host: &AttemptHost,
    log: &[u8],
) -> Result<(Vec<Object>, Vec<Receipt>), StoreError> {
    let mut writer = scratch.writer();
    writer.write(log).await?;
    // A job's log is given with its result, so its handle must work as soon as that one's does.
    let is_output = host.attempt.id().task.is_root() && log.len() > MAX_INLINE_BYTES;
    let durability = if is_output { Durability::Output } else { Durability::Result };
    scratch.persist(&[writer.finish().await?], durability).await
}

/// A log that the store has refused goes in the ledger, where it counts towards its user's work.
/// That has room for all of it, unless the task has raised its limit on logs.
fn log_for_ledger(log: &[u8], why: &StoreError) -> Result<Object, StoreError> {
    if log.len() <= MAX_INLINE_LOG_BYTES {
        return inline_log(log.to_vec().into());
    }
    let mut text = format!("kiln: the start of this log could not be stored: {why}");
    text.truncate(text.floor_char_boundary(MAX_INLINE_BYTES / 2));
    let end = &log[log.len() - (MAX_INLINE_LOG_BYTES - text.len() - 1)..];
    let first_char = end.iter().position(|byte| byte & 0xc0 != 0x80).unwrap_or(end.len());
    inline_log([text.as_bytes(), b"\n", &end[first_char..]].concat().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_log_that_full_disks_refuse_keeps_its_end_and_says_why() {
        let log = [&vec![b'x'; 2 << 20][..], b"the end\n"].concat();
        let kept = log_for_ledger(&log, &StoreError::Full).unwrap();
        let text = kiln_store::inline_log_bytes(&kept).unwrap();
        assert_eq!(text.len(), MAX_INLINE_LOG_BYTES);
        assert!(text.starts_with(b"kiln: the start of this log could not be stored: "));
        assert!(text.ends_with(b"xthe end\n"));
    }
}
