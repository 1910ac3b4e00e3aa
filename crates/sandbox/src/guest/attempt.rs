//! Runs one attempt, from instantiating its guest to freeing it.

use std::{future::poll_fn, pin::pin, sync::Arc, task::Poll};

use kiln_types::{Failure, MAX_PAYLOAD_BYTES, Outcome, Payload, Spec, Stopped};
use wasmtime::{Result, Store};

use super::{
    Guest,
    failure::{self, misuse},
    gate::Gate,
    handles::Handles,
    memory::Memory,
    tasks::size_bytes,
    wit,
};
use crate::{Host, Module, threads};

/// The most that one host call may copy out of the guest.
const MAX_CALL_BYTES: usize = 64 << 20;

pub(crate) struct Attempt {
    module: Module,
    spec: Arc<Spec>,
    host: Arc<dyn Host>,
}

impl Attempt {
    pub(crate) fn new(module: Module, spec: Arc<Spec>, host: Arc<dyn Host>) -> Self {
        Self { module, spec, host }
    }

    pub(crate) async fn run(&self) -> Result<Outcome, Stopped> {
        if let Err(refusal) = self.module.manifest().entrypoint(&self.spec.entrypoint) {
            return Ok(Failure::from(refusal).into());
        }
        let gate = Arc::new(Gate::new(self.host.clone(), self.spec.options.limits.time));
        let mut call = pin!(self.call(gate.clone()));
        let ended = poll_fn(|context| {
            let _executing = self.module.ticker.executing();
            match gate.metered(|| call.as_mut().poll(context)) {
                Poll::Pending if gate.is_stopped() => Poll::Ready(Err(Stopped.into())),
                poll => poll,
            }
        });
        match ended.await {
            Ok(outcome) => Ok(outcome),
            Err(error) if error.is::<Stopped>() => Err(Stopped),
            Err(error) if gate.has_started() || failure::is_guests_fault(&error) => {
                Ok(failure::trapped(&error).into())
            }
            Err(error) => {
                tracing::error!("cannot instantiate a guest: {error:#}");
                Err(Stopped)
            }
        }
    }

    async fn call(&self, gate: Arc<Gate>) -> Result<Outcome> {
        let linked = &self.module.linked;
        let mut store = Store::new(linked.instance.engine(), self.guest(gate));
        store.limiter(|guest| &mut guest.handles.memory);
        store.set_hostcall_fuel(MAX_CALL_BYTES);
        store.set_epoch_deadline(0);
        store.epoch_deadline_callback(|store| store.data().gate.clone().on_epoch());

        let args = store.data_mut().handles.receive_args(&self.spec.args)?;
        let instance = linked.instance.instantiate_async(&mut store).await?;
        let run = instance.get_typed_func(&mut store, linked.run)?;
        let (returned,): (Result<wit::Sent, wit::Error>,) =
            run.call_async(&mut store, (self.spec.entrypoint.as_str(), &args)).await?;
        Ok(match returned {
            Ok(sent) => Outcome::Succeeded(Arc::new(result(&store.data().handles, sent)?)),
            Err(error) => failure::returned(error).into(),
        })
    }

    fn guest(&self, gate: Arc<Gate>) -> Guest {
        let memory = Memory::new(self.host.clone(), self.spec.options.limits.memory_bytes);
        Guest {
            spec: self.spec.clone(),
            manifest: self.module.manifest().clone(),
            host: self.host.clone(),
            gate,
            handles: Handles::new(memory),
            ended: Default::default(),
            ended_bytes: 0,
            writers: Default::default(),
            published: Default::default(),
            logged_bytes: 0,
        }
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        threads::handing_over(|| self.host.freed());
    }
}

fn result(handles: &Handles, sent: wit::Sent) -> Result<Payload, Failure> {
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
        _ => handles.send(sent),
    }
}
