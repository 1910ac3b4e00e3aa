//! Runs one attempt, from instantiating its guest to freeing it.

use std::{future::poll_fn, pin::pin, sync::Arc, task::Poll};

use kiln_observation::Recorder;
use kiln_types::{Failure, MAX_PAYLOAD_BYTES, Outcome, Payload, Spec, Stopped};
use wasmtime::{
    Engine, Result, Store,
    component::{ComponentExportIndex, InstancePre},
};

use super::{
    Guest, LinkedModule,
    advice::with_advice,
    checkpoint::Checkpoint,
    command,
    failure::{self, misuse},
    handles::Handles,
    memory::{Footprint, MemoryLimiter},
    stack::NativeStack,
    store::GuestStore,
    tasks::size_bytes,
    wit,
};
use crate::{Host, Module, threads};

/// The most that one host call may copy out of the guest.
const MAX_CALL_BYTES: usize = 64 << 20;

/// One run of a guest, for one attempt or dry run. Dropping it tells the host that the guest is
/// freed.
pub(crate) struct GuestRun {
    module: Module,
    spec: Arc<Spec>,
    host: Arc<dyn Host>,
    footprint: Arc<Footprint>,
    stack: NativeStack,
}

impl GuestRun {
    pub(crate) fn new(module: Module, spec: Arc<Spec>, host: Arc<dyn Host>) -> Self {
        let footprint = Arc::new(Footprint::new(host.clone()));
        Self { module, spec, host, footprint, stack: NativeStack::default() }
    }

    pub(crate) async fn run(&self) -> Result<Outcome, Stopped> {
        if let Err(refusal) = self.module.manifest().entrypoint(&self.spec.entrypoint) {
            return Ok(Failure::from(refusal).into());
        }
        let checkpoint =
            Arc::new(Checkpoint::new(self.host.clone(), self.spec.options.limits.time));
        let mut call = pin!(self.call(checkpoint.clone()));
        let ended = poll_fn(|context| {
            let _executing = self.module.ticker.executing();
            match checkpoint.metered(|| call.as_mut().poll(context)) {
                Poll::Pending if checkpoint.is_stopped() => Poll::Ready(Err(Stopped.into())),
                Poll::Pending => {
                    self.stack.resident_bytes().inspect(|&it| self.footprint.set_stack(it));
                    Poll::Pending
                }
                ready => ready,
            }
        });
        match ended.await {
            Ok(outcome) => Ok(outcome),
            Err(error) if error.is::<Stopped>() => Err(Stopped),
            Err(error) if checkpoint.has_started() || failure::is_guests_fault(&error) => {
                // Wasmtime's own errors are mostly the guest's misuse, but may be the machine's.
                if !failure::is_guests_fault(&error) {
                    self.host.taint();
                }
                Ok(with_advice(failure::trapped(&error, &self.module.lines)).into())
            }
            Err(error) => {
                tracing::error!("cannot instantiate a guest: {error:#}");
                Err(Stopped)
            }
        }
    }

    async fn call(&self, checkpoint: Arc<Checkpoint>) -> Result<Outcome> {
        match &*self.module.linked {
            LinkedModule::Tasks { instance, run } => {
                self.call_task(self.store(instance.engine(), checkpoint).await?, instance, run)
                    .await
            }
            LinkedModule::Command(instance) => {
                let store = self.store(instance.module().engine(), checkpoint).await?;
                Box::pin(command::run(store, instance, &self.module.lines)).await
            }
        }
    }

    async fn store(&self, engine: &Engine, checkpoint: Arc<Checkpoint>) -> Result<GuestStore> {
        let mut guest = self.guest(checkpoint);
        guest.handles.memory.grow(self.module.manifest().instance_bytes as usize)?;
        let mut store = Store::new(engine, guest);
        store.limiter(|guest| &mut guest.handles.memory);
        store.set_hostcall_fuel(MAX_CALL_BYTES);
        store.set_epoch_deadline(0);
        store.epoch_deadline_callback(|store| store.data().checkpoint.clone().on_epoch());
        self.stack.locate(&mut store).await?;
        Ok(GuestStore::new(store))
    }

    async fn call_task(
        &self,
        mut owner: GuestStore,
        instance: &InstancePre<Guest>,
        run: &ComponentExportIndex,
    ) -> Result<Outcome> {
        let store = owner.get();
        let args = store.data_mut().handles.receive_args(&self.spec.args)?;
        let instance = instance.instantiate_async(&mut *store).await?;
        let run = instance.get_typed_func(&mut *store, run)?;
        let called = run.call_async(&mut *store, (self.spec.entrypoint.as_str(), &args)).await;
        let called = called.map_err(|error| failure::noting_overflow(store, error));
        store.data_mut().await_cancels().await?;
        // Flush even if the task crashed, since it may have printed why.
        let flushed = store.data_mut().flush_streams().await;
        let called = called.map_err(|error| store.data_mut().with_own_backtrace(error));
        let (returned,): (Result<wit::Sent, wit::Error>,) = called?;
        flushed?;
        Ok(match returned {
            Ok(sent) => owner.into_guest().succeed(sent)?,
            Err(error) => with_advice(failure::returned(error)).into(),
        })
    }

    fn guest(&self, checkpoint: Arc<Checkpoint>) -> Guest {
        let memory =
            MemoryLimiter::new(self.footprint.clone(), self.spec.options.limits.memory_bytes);
        let objects = Recorder::new(&self.spec.args.objects, self.host.is_recording());
        Guest {
            spec: self.spec.clone(),
            manifest: self.module.manifest().clone(),
            host: self.host.clone(),
            checkpoint,
            handles: Handles::new(objects, memory),
            ended: Default::default(),
            ended_bytes: 0,
            cancelling: Vec::new(),
            timers: Default::default(),
            old_races: super::old_races::OldRaces::new(self.module.manifest().old_timers),
            writers: Default::default(),
            published: Default::default(),
            missed_count: 0,
            logged_bytes: 0,
            randomness: Default::default(),
            wasi: Default::default(),
            written_bytes: 0,
            backtrace: None,
        }
    }
}

impl Drop for GuestRun {
    fn drop(&mut self) {
        threads::wake_on_this_thread(|| self.host.freed());
    }
}

impl Guest {
    /// Ends the attempt with this result, and hands what it observed to the host.
    pub(super) fn succeed(mut self, sent: wit::Sent) -> Result<Outcome, Failure> {
        let result = result(&mut self.handles, sent)?;
        self.settle_draws();
        if self.host.is_recording() {
            self.host.observed(self.handles.objects);
        }
        Ok(Outcome::Succeeded(Arc::new(result)))
    }
}

fn result(handles: &mut Handles, sent: wit::Sent) -> Result<Payload, Failure> {
    if !sent.tasks.is_empty() {
        return Err(misuse(
            "the task returned a task handle, which would not outlive it; return the joined value",
        ));
    }
    match size_bytes(&sent) {
        size_bytes if size_bytes > MAX_PAYLOAD_BYTES => Err(misuse(format!(
            "the result takes {size_bytes} bytes and the limit is {MAX_PAYLOAD_BYTES}; \
             write it to a blob and return its handle"
        ))),
        _ => {
            sent.objects.iter().try_for_each(|&id| handles.observe_whole(id).map(drop))?;
            handles.send(sent)
        }
    }
}
