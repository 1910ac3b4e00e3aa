//! The calls that spawn, join and cancel.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use kiln_command::Invocation;
use kiln_types::{
    Cap, Estimate, Failure, HANDLE_BYTES, MAX_PAYLOAD_BYTES, MAX_SHOWN_PATH_BYTES, Manifest,
    NAMED_OBJECTS, Object, ObjectKind, Options, Outcome, Payload, Read, Refusal, Rules, Spec,
};
use wasmtime::Result;

use super::{
    Guest,
    failure::misuse,
    handles::{OutcomeDigest, to_wit_object},
    timers::is_timer,
    wit,
};
use crate::{
    HostError,
    text::{shorten, truncate_middle},
};

const MAX_ESTIMATE: Duration = Duration::from_hours(24);
const MAX_READ_HINTS: usize = 1024;
/// One `wait` returns about this many bytes, so that a parent with many children takes their
/// results in batches.
const BATCH_BYTES: usize = 256 << 10;
/// The most cancels of one guest that wait to be acknowledged.
const CANCELS_AT_ONCE: usize = 256;
const ENDED_BYTES: usize = 64;
/// Only a result whose value is larger can be recalled.
const RECALL_OVER_BYTES: usize = 256;

pub(crate) const LABEL_RULE: &str = "a task may have 32 labels, of up to 128 bytes each";

pub(crate) fn are_valid_labels(labels: &BTreeSet<String>) -> bool {
    labels.len() <= 32 && labels.iter().all(|label| label.len() <= 128)
}

/// What a child is to run.
struct Callee<'a> {
    module: Object,
    manifest: Arc<Manifest>,
    entrypoint: &'a str,
}

impl Guest {
    /// Builds the child's spec, and gives it to the host: `AttemptHost::spawn` in `node/attempt/host.rs`.
    pub(super) async fn spawn(&mut self, child: wit::Child) -> Result<Result<u32, wit::Failure>> {
        let passed = child.args.objects.clone();
        let estimate = child.reads.iter().find_map(estimate_in);
        let spec = if self.has_room_for_child().await? {
            self.child_spec(child).await?
        } else {
            Err(Refusal::TooManyChildren { limit: self.spec.options.limits.live_children })
        };
        match spec {
            Ok(spec) => {
                let keeps_record = spec.options.cache;
                estimate.inspect(|&it| self.host.estimate_next(it));
                let child = self.host.spawn(spec).await?;
                if keeps_record {
                    self.handles.objects.pass_to_child(child, &passed)
                } else {
                    passed.iter().for_each(|&id| self.handles.objects.observe_whole(id))
                }
                let id = self.handles.add_child(child)?;
                self.handles.charged(Ok(id))
            }
            Err(refusal) => {
                self.host.taint();
                Ok(Err(to_wit_failure(&refusal.into())))
            }
        }
    }

    async fn has_room_for_child(&mut self) -> Result<bool> {
        let limit = self.spec.options.limits.live_children;
        while self.handles.live_children() >= limit {
            // Children that have ended are not live, whether or not the guest has joined them.
            let ended_count = self.ended.len();
            self.collect(Some(Duration::ZERO)).await?;
            // Without this, a guest that never joins could pile up their results for ever.
            self.handles.memory.set_outcomes(self.ended_bytes)?;
            if self.ended.len() == ended_count {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn child_spec(&mut self, child: wit::Child) -> Result<Result<Spec, Refusal>> {
        // Check the size before resolving the ids, since that would make an oversized table many
        // times larger.
        let size_bytes = size_bytes(&child.args);
        if size_bytes > MAX_PAYLOAD_BYTES {
            return Ok(Err(Refusal::OversizedArguments { size_bytes: size_bytes as u64 }));
        }
        let (module, manifest) = match child.module {
            None => (self.spec.module.clone(), Ok(self.manifest.clone())),
            Some(id) => {
                // An image is also among its command's arguments, and is observed there.
                let module = match self.handles.granted(id)? {
                    image if image.handle.kind == ObjectKind::Tree => image.clone(),
                    _ => self.handles.observe_whole(id)?,
                };
                let manifest = self.host.manifest(&module).await?;
                (module, manifest)
            }
        };
        let manifest = match manifest {
            Ok(manifest) => manifest,
            Err(refusal) => return Ok(Err(refusal)),
        };
        let name = match child.entrypoint.split_once('\0') {
            Some((inner, name)) if manifest.modules.iter().any(|it| it.name == inner) => {
                &format!("{inner}::{name}")
            }
            Some((_, name)) => name,
            None => &child.entrypoint,
        };
        let found = self.find_entrypoint(module, manifest, name).await?;
        let Callee { module, manifest, entrypoint } = match found {
            Ok(callee) => callee,
            Err(refusal) => return Ok(Err(refusal)),
        };
        if self.would_leak_as_code(&manifest, &child.args.objects) {
            let entrypoint = kiln_types::Declaration::name_in(entrypoint);
            return Ok(Err(Refusal::MissingCapability { entrypoint, cap: Cap::Read }));
        }
        let args = self.handles.send(child.args.clone())?;
        let mut spec = match manifest.spec(entrypoint, module, args, self.spec.grantable()) {
            Ok(spec) => spec,
            Err(refusal) => return Ok(Err(refusal)),
        };
        spec.nans = self.spec.nans;
        if spec.grantable().allows(Cap::Native) {
            spec.platforms = self.spec.platforms.clone();
        }
        spec.paths = self.paths_of(&child.args.objects);
        spec.options = overridden(spec.options, &child)?;
        // An older job's parent must spawn the children that its history has.
        if manifest.is_command()
            && child.cache.is_none()
            && self.host.job_rules() >= Rules::Format14
        {
            match Invocation::unasked(&spec.args) {
                Some(args) => spec.args = args,
                None => spec.options.cache = false,
            }
        }
        let hints = child.reads.iter().filter_map(|hint| read_hint(&spec, hint));
        spec.reads = hints.take(MAX_READ_HINTS).collect();
        Ok(spec.check(self.spec.grantable()).map(|()| spec))
    }

    /// The paths at which the first few of `objects` were found, for display. Each is prefixed with
    /// the path of the argument that contains it, so it stays complete as a folder is passed down
    /// to descendants.
    fn paths_of(&self, objects: &[u32]) -> Vec<String> {
        let path_of = |&id: &u32| {
            let (top, mut names) = self.handles.objects.origin(id);
            let outer = self.spec.paths.get(top as usize).filter(|path| !path.is_empty());
            names.extend(outer.map(String::as_str));
            // A guest can look up very long paths, so do not join names that would be truncated
            // anyway.
            names.truncate(MAX_SHOWN_PATH_BYTES / 2);
            names.reverse();
            truncate_middle(names.join("/"), MAX_SHOWN_PATH_BYTES)
        };
        let mut paths = Vec::from_iter(objects.iter().take(NAMED_OBJECTS).map(path_of));
        while paths.pop_if(|path| path.is_empty()).is_some() {}
        paths
    }

    /// Follows `name` into the embedded module that has it, if `module` does not have it itself.
    async fn find_entrypoint<'a>(
        &mut self,
        module: Object,
        manifest: Arc<Manifest>,
        name: &'a str,
    ) -> Result<Result<Callee<'a>, Refusal>> {
        let (candidates, entrypoint) = manifest.candidates(name);
        let mut found = Vec::new();
        for candidate in candidates {
            let inner = match self.host.extract(&module, candidate).await {
                Ok(inner) => inner,
                Err(HostError::Stopped(stopped)) => return Err(stopped.into()),
                Err(HostError::Data(error)) => {
                    let reason = format!("`{}` could not be stored: {error}", candidate.name);
                    return Ok(Err(Refusal::BadModule { reason }));
                }
            };
            match self.host.manifest(&inner).await? {
                // Keep a module that `name` names explicitly, so that it reports the missing
                // entrypoint itself.
                Ok(manifest) if entrypoint != name || manifest.entrypoint(entrypoint).is_ok() => {
                    found.push(Callee { module: inner, manifest, entrypoint });
                }
                Ok(_) => {}
                Err(refusal) => return Ok(Err(refusal)),
            }
        }
        let only = found.pop().filter(|_| found.is_empty());
        Ok(Ok(only.unwrap_or(Callee { module, manifest, entrypoint: name })))
    }

    pub(super) async fn watch(&mut self, task: u32) -> Result<()> {
        if let Some(task) = self.handles.watch(task)? {
            self.host.watch(task);
        }
        Ok(())
    }

    pub(super) async fn cancel(&mut self, task: u32) -> Result<()> {
        if self.timers.has_started(task) {
            return self.remove_timer(task);
        }
        self.require(Some(Cap::Spawn), "cancel")?;
        let child = self.handles.child(task)?;
        self.host.begin_cancel(child).await?;
        self.cancelling.push(child);
        self.old_races.on_cancel();
        if self.cancelling.len() < CANCELS_AT_ONCE { Ok(()) } else { self.await_cancels().await }
    }

    /// Promise 4, for a parent. Its cancel returns at once, so that many in a row share their commits. It
    /// cannot tell, because each of its other host calls and its end first wait here.
    pub(super) async fn await_cancels(&mut self) -> Result<()> {
        if !self.cancelling.is_empty() {
            self.host.await_cancels(&std::mem::take(&mut self.cancelling)).await?;
        }
        Ok(())
    }

    /// Returns the next ends, in the log's order. They come from `AttemptHost::wait` in `node/attempt/host.rs`,
    /// and go to `wait` in `sdk/executor.rs`.
    ///
    /// A guest can tell the order only of ends that come in separate reports. So a wait with no timeout gives
    /// one end, and a timer's always comes alone.
    pub(super) async fn wait(&mut self, timeout_ns: Option<u64>) -> Result<Vec<wit::Ended>> {
        self.require(timeout_ns.is_some_and(|ns| ns > 0).then_some(Cap::Clock), "wait")?;
        self.await_end(timeout_ns.map(Duration::from_nanos)).await?;
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        while let Some((task, outcome)) =
            self.ended.pop_front_if(|(task, _)| batch.is_empty() || !is_timer(*task))
        {
            let size_bytes = weight_bytes(&outcome);
            (batch_bytes, self.ended_bytes) =
                (batch_bytes + size_bytes, self.ended_bytes - size_bytes);
            self.handles.memory.release_outcomes(self.ended_bytes);
            if is_timer(task) {
                // It may have been a timeout.
                self.host.taint();
                self.remove_timer(task)?;
                self.old_races.on_timer_end(timeout_ns.is_none())?;
            } else {
                self.old_races.on_task_end(&outcome)?;
                self.handles.allow_recall(task, digest_of(&outcome));
            }
            let outcome = match outcome {
                Outcome::Succeeded(result) => Ok(self.receive_result(&result).await?),
                Outcome::Failed(failure) => Err(to_wit_failure(&failure)),
                Outcome::Cancelled => Err(cancelled()),
            };
            batch.push(wit::Ended { task, outcome });
            if timeout_ns.is_none() || is_timer(task) || batch_bytes >= BATCH_BYTES {
                break;
            }
        }
        Ok(batch)
    }

    /// Returns once the first of `ended` is one for the guest, or the timeout has passed.
    async fn await_end(&mut self, timeout: Option<Duration>) -> Result<()> {
        while let Some((_, outcome)) = self.ended.pop_front_if(|it| self.timers.is_stopped(it.0)) {
            self.ended_bytes -= weight_bytes(&outcome);
        }
        while self.ended.is_empty() {
            if timeout.is_none() && !self.handles.awaits_any() && self.timers.is_empty() {
                return Err(misuse("the task is waiting, but not for any task or timer").into());
            }
            let limit = timeout.into_iter().chain(self.time_to_local_timer()).min();
            self.collect(limit).await?;
            self.fire_local_timers();
            if let Some(timeout) = timeout {
                if self.ended.is_empty() && !timeout.is_zero() {
                    self.host.taint();
                }
                break;
            }
        }
        Ok(())
    }

    pub(super) async fn recall(&mut self, task: u32) -> Result<Result<Vec<u8>, wit::Failure>> {
        let (task, digest) = self.handles.take_recallable(task)?;
        Ok(match self.host.recall(task, &|outcome| digest_of(outcome) == Some(digest)).await? {
            Outcome::Succeeded(result) => Ok(result.value.to_vec()),
            Outcome::Failed(failure) => Err(to_wit_failure(&failure)),
            Outcome::Cancelled => Err(cancelled()),
        })
    }

    /// Grants the objects that a joined result mentions.
    async fn receive_result(&mut self, result: &Payload) -> Result<wit::Received> {
        let mut objects = Vec::with_capacity(result.objects.len());
        for object in &result.objects {
            objects.push(to_wit_object(object, self.hold(object.clone()).await?));
        }
        Ok(wit::Received { value: result.value.to_vec(), objects, tasks: Vec::new() })
    }

    async fn collect(&mut self, timeout: Option<Duration>) -> Result<()> {
        for (task, outcome) in self.host.wait(timeout).await? {
            if let Some(id) = self.handles.end(task) {
                if let Outcome::Succeeded(result) = &outcome {
                    self.host.joined(id, &result.objects);
                    self.handles.objects.child_succeeded(task, result);
                }
                self.queue_end(id, outcome);
            } else if let Some(id) = self.timers.end_logged(task) {
                self.queue_end(id, outcome);
            }
        }
        Ok(())
    }

    pub(super) fn queue_end(&mut self, id: u32, outcome: Outcome) {
        self.ended_bytes += weight_bytes(&outcome);
        self.ended.push_back((id, outcome));
    }
}

pub(super) fn size_bytes(sent: &wit::Sent) -> usize {
    sent.value.len() + HANDLE_BYTES * (sent.objects.len() + sent.tasks.len())
}

/// Stands for all that a recall would give, unless that is too small to be recalled.
fn digest_of(outcome: &Outcome) -> Option<OutcomeDigest> {
    let hash = match outcome {
        Outcome::Succeeded(result) if result.value.len() <= RECALL_OVER_BYTES => return None,
        Outcome::Succeeded(result) => blake3::hash(&result.value),
        Outcome::Failed(failure) => blake3::keyed_hash(&[1; 32], failure.message.as_bytes()),
        Outcome::Cancelled => [0; 32].into(),
    };
    Some(std::array::from_fn(|index| hash.as_bytes()[index]))
}

fn weight_bytes(outcome: &Outcome) -> usize {
    ENDED_BYTES + outcome.size_bytes()
}

fn overridden(mut options: Options, child: &wit::Child) -> Result<Options, Failure> {
    let limits = &mut options.limits;
    limits.memory_bytes = child.memory_bytes.unwrap_or(limits.memory_bytes);
    limits.time = child.time_ms.map_or(limits.time, Duration::from_millis);
    limits.log_bytes = child.log_bytes.unwrap_or(limits.log_bytes);
    limits.write_bytes = child.write_bytes.unwrap_or(limits.write_bytes);
    limits.live_children = child.live_children.unwrap_or(limits.live_children);
    options.retries = child.retries.unwrap_or(options.retries);
    options.cache = child.cache.unwrap_or(options.cache);
    options.labels.extend(child.labels.iter().cloned());
    if are_valid_labels(&options.labels) { Ok(options) } else { Err(misuse(LABEL_RULE)) }
}

/// Converts a guest's read hint. An empty range is kept, because it says that the child only passes
/// the blob on.
/// It has the form of a read hint, which nodes of format 9 ignore. They could not link a new import.
fn estimate_in(hint: &wit::ReadHint) -> Option<Estimate> {
    let span = |ms: u64| Duration::from_millis(ms).min(MAX_ESTIMATE).into();
    let (time, after) = (span(hint.end.saturating_sub(hint.start)), span(hint.start));
    (hint.index == u32::MAX).then_some(Estimate { time, after })
}

fn read_hint(spec: &Spec, hint: &wit::ReadHint) -> Option<Read> {
    let handle = spec.args.objects.get(hint.index as usize)?.handle;
    let end = hint.end.min(handle.len_bytes);
    let range = hint.start.min(end)..end;
    (handle.kind == ObjectKind::Blob).then_some(Read { object: hint.index, range })
}

fn to_wit_failure(failure: &Failure) -> wit::Failure {
    let code = failure.kind.code().into();
    let message = shorten(failure.message.clone());
    wit::Failure { code, message, backtrace: failure.backtrace.clone() }
}

fn cancelled() -> wit::Failure {
    wit::Failure { code: "cancelled".into(), message: "cancelled".into(), backtrace: Vec::new() }
}
