//! Runs an attempt at a native command, which `runner` then reports as it does any other.
//!
//! `setup` turns the spec into a command, `source` reads its inputs from the store, `ahead` guesses at
//! those, `outputs` stores what it leaves, and `sharing` and `toolchain` say who may reuse that.
//! This file gives it its slot, its lease and its memory.

mod ahead;
mod links;
mod outputs;
mod setup;
mod sharing;
mod source;
mod toolchain;

use std::{convert::Infallible, sync::Arc, time::Duration};

use kiln_command::KeptStreams;
use kiln_native::{Command, Control, Ending, Error, Limit, Limits, Output, Runner};
use kiln_observation::Recorder;
use kiln_sandbox::{Host, HostError};
use kiln_store::StoreError;
use kiln_types::{Failure, FailureKind, Outcome, Payload, Spec, Stopped};
use kiln_worker::Attempt;
use tokio::time::sleep;

use self::source::StoreSource;
use super::{host::AttemptHost, store_errors::classify};

/// How often the worker is told of a command's memory.
const MEMORY_PERIOD: Duration = Duration::from_millis(100);
/// A shell gives this, plus the signal's number, as the exit code of a program that was killed.
const SIGNALLED_CODE: u32 = 128;

/// Why a command has no result.
enum NoResult {
    Stopped,
    Failed(Failure),
}

impl From<Stopped> for NoResult {
    fn from(_: Stopped) -> Self {
        Self::Stopped
    }
}

impl From<Failure> for NoResult {
    fn from(failure: Failure) -> Self {
        Self::Failed(failure)
    }
}

impl From<HostError> for NoResult {
    fn from(error: HostError) -> Self {
        match error {
            HostError::Stopped(_) => Self::Stopped,
            HostError::Data(why) => Failure::new(FailureKind::Error, why).into(),
        }
    }
}

/// Gives back the attempt's slot and memory, however it ends.
struct Freeing<'a>(&'a AttemptHost);

impl Drop for Freeing<'_> {
    fn drop(&mut self) {
        self.0.freed();
    }
}

/// Call this on the bulk runtime. Dropping the future kills all of the command's processes.
pub(super) async fn compute(host: &Arc<AttemptHost>, spec: &Spec) -> Result<Outcome, Stopped> {
    let _freeing = Freeing(host);
    // A node that has been restarted without the setting may yet be sent one.
    let runner = host.node.native.as_ref().ok_or(Stopped)?;
    // This node joined after the job began, so the job's keys do not name its platform.
    if !spec.platforms.contains(&runner.platform()) {
        host.taint();
    }
    match result(runner, host, spec).await {
        Ok(result) => Ok(Outcome::Succeeded(Arc::new(result))),
        Err(NoResult::Failed(failure)) => {
            host.taint();
            Ok(failure.into())
        }
        Err(NoResult::Stopped) => Err(Stopped),
    }
}

async fn result(
    runner: &Runner,
    host: &Arc<AttemptHost>,
    spec: &Spec,
) -> Result<Payload, NoResult> {
    let mut recorder = Recorder::new(&spec.args.objects, host.is_recording());
    host.attempt.reserve_memory().await?;
    let command = setup::command(host, spec, &mut recorder).await?;
    let output = run(runner, host, &command, recorder).await?;
    host.attempt.note_end_of_guest();
    sharing::restrict(host, spec, &command, &output.reached).await?;
    let fits = outputs::check_size(&output, spec.options.limits.write_bytes);
    let code = fits.and_then(|()| exit_code(&output, &command.limits)).map_err(|failure| {
        let streams = KeptStreams { stdout: &output.stdout, stderr: &output.stderr };
        host.keep_streams(streams);
        streams.quoted_in(failure)
    })?;
    // It may have failed by the clock or by chance, and would then never pass again.
    if code != Some(0) {
        host.taint();
    }
    let lists_links = !spec.platforms.contains(&kiln_types::Platform::WITH_LINK_TABLES);
    // Hashing is the task's own work, so it is done in its slot and on the guests' threads.
    let node = &host.node;
    let store = outputs::store(host.clone(), code, output, lists_links);
    node.modules.sandbox.spawn(node.bulk.clone(), store).await
}

async fn run(
    runner: &Runner,
    host: &Arc<AttemptHost>,
    command: &Command,
    recorder: Recorder,
) -> Result<Output, NoResult> {
    host.start().await?;
    let attempt = &*host.attempt;
    let (watcher, source) = (Arc::downgrade(host), Arc::new(StoreSource::new(host)));
    let control = Control::new(attempt.lease_end()).watched_by(move |stream, offset, bytes| {
        watcher.upgrade().inspect(|host| host.printed(stream, offset, bytes));
    });
    let ended = tokio::select! {
        ended = runner.run(command, recorder, source.clone(), &control) => ended,
        never = source.ahead.follow_record(host) => match never {},
        stopped = freeze_while_preempted(attempt, &control) => return Err(stopped.into()),
        never = pass_on_renewals(attempt, &control) => match never {},
        never = report_memory(attempt, &control) => match never {},
    };
    let error = match ended {
        Ok(output) => return Ok(output),
        Err(Error::Invalid(why)) => return Err(Failure::new(FailureKind::Misuse, why).into()),
        Err(Error::Source(error)) => error.downcast::<StoreError>().map_err(|_| Stopped)?,
        Err(error) => {
            tracing::warn!(attempt = %attempt.id(), %error, "a native command was given up");
            host.node.native_check.iter().for_each(|it| it.on_given_up(&error));
            return Err(NoResult::Stopped);
        }
    };
    let message = format!("the command's input could not be read: {}", classify(attempt, *error)?);
    Err(Failure::new(FailureKind::Error, message).into())
}

/// Promise 4, for a native command: its watchdog kills it unless it hears of each renewal.
async fn pass_on_renewals(attempt: &Attempt, control: &Control) -> Infallible {
    let mut lease_end = Duration::ZERO;
    loop {
        lease_end = attempt.lease_end_after(lease_end).await;
        control.renew(lease_end);
    }
}

async fn freeze_while_preempted(attempt: &Attempt, control: &Control) -> Stopped {
    loop {
        attempt.until_interrupted().await;
        control.set_frozen(true);
        if let Err(stopped) = attempt.checkpoint().await {
            return stopped;
        }
        control.set_frozen(false);
    }
}

async fn report_memory(attempt: &Attempt, control: &Control) -> Infallible {
    loop {
        sleep(MEMORY_PERIOD).await;
        attempt.set_memory(control.usage().memory_bytes);
    }
}

fn exit_code(output: &Output, limits: &Limits) -> Result<Option<u32>, Failure> {
    match &output.ending {
        Ending::Exited(code) => Ok(Some((*code).into())),
        Ending::WantedStdin => Ok(None),
        Ending::Signalled(signal) => Ok(Some(SIGNALLED_CODE + signal.unsigned_abs())),
        Ending::Exceeded(limit) => Err(exceeded(*limit, limits)),
        Ending::Misuse(why) => Err(Failure::new(FailureKind::Misuse, why)),
    }
}

fn exceeded(limit: Limit, limits: &Limits) -> Failure {
    let Limits { memory_bytes, processes, stream_bytes, time, .. } = limits;
    let (kind, what) = match limit {
        Limit::Memory => (
            FailureKind::MemoryLimit,
            format!("ran out of memory, with a limit of {memory_bytes} bytes; raise `memory`"),
        ),
        Limit::Processes => (
            FailureKind::Misuse,
            format!("wanted over {processes} processes and threads at once; start fewer"),
        ),
        Limit::Streams => (
            FailureKind::WriteLimit,
            format!("printed over {stream_bytes} bytes; print less, or raise `writes`"),
        ),
        Limit::Time | Limit::ProcessorTime => (
            FailureKind::TimeLimit,
            format!("ran for over {time:?}; do less in it, or raise `time`"),
        ),
    };
    Failure::new(kind, format!("the command {what}"))
}
