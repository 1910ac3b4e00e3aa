//! The calls that spawn, join and cancel.

use std::{collections::BTreeSet, time::Duration};

use kiln_types::{
    Cap, Failure, HANDLE_BYTES, Kind, MAX_PAYLOAD_BYTES, Options, Outcome, Read, Refusal, Spec,
};
use wasmtime::Result;

use super::{
    Guest,
    failure::{misuse, shorten},
    wit,
};

const MAX_READ_HINTS: usize = 1024;
/// One `wait` hands over about this much, so that a wide parent takes its results in steps.
const BATCH_BYTES: usize = 256 << 10;
const ENDED_BYTES: usize = 64;

pub(crate) const LABEL_RULE: &str = "a task may have 32 labels, of up to 128 bytes each";

pub(crate) fn are_valid_labels(labels: &BTreeSet<String>) -> bool {
    labels.len() <= 32 && labels.iter().all(|label| label.len() <= 128)
}

impl Guest {
    pub(super) async fn spawn(&mut self, child: wit::Child) -> Result<Result<u32, wit::Failure>> {
        let spec = match self.has_room_for_child().await? {
            true => self.child_spec(child).await?,
            false => {
                Err(Refusal::TooManyChildren { limit: self.spec.options.limits.live_children })
            }
        };
        match spec {
            Ok(spec) => Ok(Ok(self.handles.add_child(self.host.spawn(spec).await?)?)),
            Err(refusal) => Ok(Err(shown(&refusal.into()))),
        }
    }

    async fn has_room_for_child(&mut self) -> Result<bool> {
        let limit = self.spec.options.limits.live_children;
        if self.handles.live_children() >= limit {
            // Children that have ended are not live, whether or not the guest has joined them.
            self.collect(Some(Duration::ZERO)).await?;
            // Without this, a guest that never joins could pile up their results for ever.
            self.handles.memory.with_more(self.ended_bytes)?;
        }
        Ok(self.handles.live_children() < limit)
    }

    async fn child_spec(&mut self, child: wit::Child) -> Result<Result<Spec, Refusal>> {
        // Measured before its ids are looked up, which would multiply an oversized table.
        let size_bytes = size_bytes(&child.args);
        if size_bytes > MAX_PAYLOAD_BYTES {
            return Ok(Err(Refusal::OversizedArguments { size_bytes: size_bytes as u64 }));
        }
        let (module, manifest) = match child.module {
            None => (self.spec.module.clone(), Ok(self.manifest.clone())),
            Some(id) => {
                let module = self.handles.object_of(Kind::Blob, id)?;
                let manifest = self.host.manifest(&module).await?;
                (module, manifest)
            }
        };
        let manifest = match manifest {
            Ok(manifest) => manifest,
            Err(refusal) => return Ok(Err(refusal)),
        };
        let entrypoint = match manifest.entrypoint(&child.entrypoint) {
            Ok(entrypoint) => entrypoint,
            Err(refusal) => return Ok(Err(refusal)),
        };
        let options = overridden(entrypoint.options.clone(), &child)?;
        let mut spec = Spec { options, ..entrypoint.spec(module, self.handles.send(child.args)?) };
        let hints = child.reads.iter().filter_map(|hint| read_hint(&spec, hint));
        spec.reads = hints.take(MAX_READ_HINTS).collect();
        Ok(spec.check(self.spec.grantable()).map(|()| spec))
    }

    pub(super) async fn watch(&mut self, task: u32) -> Result<()> {
        if let Some(task) = self.handles.watch(task)? {
            self.host.watch(task);
        }
        Ok(())
    }

    pub(super) async fn cancel(&mut self, task: u32) -> Result<()> {
        Ok(self.host.cancel(self.handles.child(task)?).await?)
    }

    pub(super) async fn wait(&mut self, timeout_ns: Option<u64>) -> Result<Vec<wit::Ended>> {
        self.require(timeout_ns.is_some_and(|ns| ns > 0).then_some(Cap::Clock), "wait")?;
        if self.ended.is_empty() {
            if timeout_ns.is_none() && !self.handles.awaits_any() {
                return Err(misuse("the task is waiting, but not for any task or timer").into());
            }
            self.collect(timeout_ns.map(Duration::from_nanos)).await?;
        }
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        while batch_bytes < BATCH_BYTES
            && let Some((task, outcome)) = self.ended.pop_front()
        {
            batch_bytes += weight_bytes(&outcome);
            let outcome = match outcome {
                Outcome::Succeeded(result) => Ok(self.handles.receive_result(&result)?),
                Outcome::Failed(failure) => Err(shown(&failure)),
                Outcome::Cancelled => Err(cancelled()),
            };
            batch.push(wit::Ended { task, outcome });
        }
        self.ended_bytes -= batch_bytes;
        Ok(batch)
    }

    async fn collect(&mut self, timeout: Option<Duration>) -> Result<()> {
        for (task, outcome) in self.host.wait(timeout).await? {
            if let Some(id) = self.handles.end(task) {
                self.ended_bytes += weight_bytes(&outcome);
                self.ended.push_back((id, outcome));
            }
        }
        Ok(())
    }
}

pub(super) fn size_bytes(sent: &wit::Sent) -> usize {
    sent.value.len() + HANDLE_BYTES * (sent.objects.len() + sent.tasks.len())
}

fn weight_bytes(outcome: &Outcome) -> usize {
    match outcome {
        Outcome::Succeeded(result) => ENDED_BYTES + result.size_bytes(),
        Outcome::Failed(failure) => {
            ENDED_BYTES
                + failure.message.len()
                + failure.backtrace.iter().map(String::len).sum::<usize>()
        }
        Outcome::Cancelled => ENDED_BYTES,
    }
}

fn overridden(mut options: Options, child: &wit::Child) -> Result<Options, Failure> {
    let limits = &mut options.limits;
    limits.memory_bytes = child.memory_bytes.unwrap_or(limits.memory_bytes);
    limits.time = child.time_ms.map_or(limits.time, Duration::from_millis);
    limits.log_bytes = child.log_bytes.unwrap_or(limits.log_bytes);
    limits.live_children = child.live_children.unwrap_or(limits.live_children);
    options.retries = child.retries.unwrap_or(options.retries);
    options.cache = child.cache.unwrap_or(options.cache);
    options.labels.extend(child.labels.iter().cloned());
    match are_valid_labels(&options.labels) {
        true => Ok(options),
        false => Err(misuse(LABEL_RULE)),
    }
}

/// An empty range is kept: it says that the child only passes the blob on.
fn read_hint(spec: &Spec, hint: &wit::ReadHint) -> Option<Read> {
    let handle = spec.args.objects.get(hint.index as usize)?.handle;
    let end = hint.end.min(handle.len_bytes);
    let range = hint.start.min(end)..end;
    (handle.kind == Kind::Blob).then_some(Read { object: hint.index, range })
}

fn shown(failure: &Failure) -> wit::Failure {
    let (code, message) = (failure.kind.code().into(), shorten(failure.message.clone()));
    wit::Failure { code, message, backtrace: failure.backtrace.clone() }
}

fn cancelled() -> wit::Failure {
    wit::Failure { code: "cancelled".into(), message: "cancelled".into(), backtrace: Vec::new() }
}
