//! An attempt's life on the node: fetch its inputs, run its guest, store its result, report.

use std::{ops::Range, sync::Arc, time::Duration};

use futures::FutureExt;
use kiln_ledger::Report;
use kiln_sandbox::Module;
use kiln_store::{Durability, Store, StoreError};
use kiln_types::{Failure, Object, Outcome, Payload, Publication, Receipt, Stopped};
use kiln_worker::Attempt;
use tokio::{
    runtime,
    time::{sleep, timeout},
};

use crate::{
    crowding::Crowding,
    facilities::Facilities,
    host::Host,
    inputs::inputs_to_prefetch,
    logs::Logs,
    modules::Modules,
    setbacks::{believe, believe_of_module, unstorable},
    trace::Trace,
};

/// A task starts after this long even if its inputs are still on their way.
const PREFETCH_WAIT: Duration = Duration::from_secs(2);
/// A node that cannot run an attempt waits this long to hand it back, in case it is chosen again.
const GIVE_UP_PAUSE: Duration = Duration::from_millis(250);

pub(crate) struct Runner(Arc<Facilities>);

impl Runner {
    pub(crate) fn new(
        modules: Modules,
        store: Store,
        trace: Trace,
        logs: Logs,
        bulk: runtime::Handle,
    ) -> Arc<Self> {
        let crowding = Crowding::new();
        Arc::new(Self(Arc::new(Facilities { modules, store, trace, logs, crowding, bulk })))
    }
}

/// Waking a thread costs more than an empty task does, so an attempt visits the bulk runtime only
/// if it has something to fetch or to store.
impl kiln_worker::Runner for Runner {
    fn run(&self, attempt: Attempt) {
        let host = Arc::new(Host::new(self.0.clone(), attempt));
        let inputs = inputs_to_prefetch(host.attempt.spec());
        match self.0.modules.sandbox.loaded(host.attempt.spec().module.handle) {
            Some(module) if inputs.is_empty() => compute(host, module),
            _ => drop(self.0.bulk.spawn(until_stopped(host, move |host| prepare(host, inputs)))),
        }
    }
}

async fn until_stopped<F: Future>(host: Arc<Host>, work: impl FnOnce(Arc<Host>) -> F) {
    tokio::select! {
        biased;
        _ = host.attempt.stopped() => {}
        _ = work(host.clone()) => {}
    }
}

async fn prepare(host: Arc<Host>, inputs: Vec<(Object, Range<u64>)>) {
    let (node, spec) = (&host.node, host.attempt.spec());
    // A task that has lost an attempt has waited its turn once already.
    if !inputs.is_empty() && host.attempt.id().number == 1 {
        node.crowding.await_room(host.attempt.job_attempts()).await;
    }
    let prefetch = timeout(PREFETCH_WAIT, node.store.prefetch(&inputs));
    match tokio::join!(node.modules.load(&spec.module), prefetch).0 {
        Ok(module) => compute(host, module),
        Err(error) => {
            let refusal = believe_of_module(&host.attempt, error);
            fail_or_give_up(&host.attempt, refusal.map(|it| Failure::from(it).into())).await
        }
    }
}

fn compute(host: Arc<Host>, module: Module) {
    let node = host.node.clone();
    let run = until_stopped(host, async move |host| {
        host.attempt.take_slot().await.ok()?;
        let (node, spec) = (&host.node, host.attempt.spec().clone());
        let outcome = node.modules.sandbox.run(&module, spec, host.clone()).await.ok()?;
        let mut report = Box::pin(until_stopped(host.clone(), |host| report(host, outcome)));
        if report.as_mut().now_or_never().is_none() {
            node.bulk.spawn(report);
        }
        Some(())
    });
    node.modules.sandbox.spawn(node.bulk.clone(), run).detach();
}

async fn report(host: Arc<Host>, outcome: Outcome) {
    host.spawns.sent().await;
    match store_results(&host, outcome).await {
        Ok(report) => {
            host.node.trace.offered(&host.attempt);
            host.attempt.finish(report);
        }
        Err(error) => {
            let error = believe(&host.attempt, error);
            fail_or_give_up(&host.attempt, error.map(|it| unstorable("its result", it))).await
        }
    }
}

/// An attempt that is dropped without an outcome goes back to its leader.
async fn fail_or_give_up(attempt: &Attempt, failure: Result<Outcome, Stopped>) {
    match failure {
        Ok(outcome) => attempt.finish(outcome.into()),
        Err(Stopped) => sleep(GIVE_UP_PAUSE).await,
    }
}

/// Promise 1, on the node: all that a report refers to is on two disks before it is sent.
async fn store_results(host: &Host, outcome: Outcome) -> Result<Report, StoreError> {
    let (published, log) = host.take_effects();
    let mut report = Report::from(outcome);
    if let Outcome::Succeeded(payload) = &mut report.outcome {
        // A job's result is an output, like the names that it publishes.
        let is_root = host.attempt.id().task.is_root();
        let durability = if is_root { Durability::Output } else { Durability::Result };
        let (names, outputs): (Vec<_>, Vec<_>) =
            published.into_iter().map(|it| (it.name, it.object)).unzip();
        let ((objects, receipts), (outputs, more_receipts)) = tokio::try_join!(
            host.scratch.persist(&payload.objects, durability),
            host.scratch.persist(&outputs, Durability::Output),
        )?;
        *payload = Arc::new(Payload { value: payload.value.clone(), objects, tasks: Vec::new() });
        let published = names.into_iter().zip(outputs);
        report.published = published.map(|(name, object)| Publication { name, object }).collect();
        report.receipts = [receipts, more_receipts].concat();
    }
    if !log.is_empty() {
        match store_log(host, &log).await {
            Ok((mut log, receipts)) => {
                report.log = log.pop();
                report.receipts.extend(receipts);
            }
            // A log is a diagnostic, and must not change the outcome that it explains.
            Err(error) => tracing::warn!(attempt = %host.attempt.id(), %error, "dropped a log"),
        }
    }
    Ok(report)
}

async fn store_log(host: &Host, log: &[u8]) -> Result<(Vec<Object>, Vec<Receipt>), StoreError> {
    let mut writer = host.scratch.writer();
    writer.write(log).await?;
    host.scratch.persist(&[writer.finish().await?], Durability::Result).await
}
