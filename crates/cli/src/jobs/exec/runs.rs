//! The jobs that one `kiln exec` submits.
//!
//! A first run may show that the program needs more than it was given, and is then a *trial*. A command
//! that has a name, tags, an audience or a key should be one job. So it is given all that it may need from
//! the start, apart from input that may never end or may be meant for the next command.

use anyhow::{Result, bail};
use kiln_client::{Client, Error, Joined, Tree};
use kiln_command::Known;
use kiln_protocol::JobGone;
use kiln_types::{JobId, TaskId};

use super::{CommandResult, ExecArgs, StoredCommand, real_times, run};
use crate::{
    Context,
    jobs::{
        stdin::{self, StdinKind, StoredStdin},
        times::{Times, is_key_in_use},
    },
};

/// The run that counts.
pub(super) struct Ran {
    pub(super) task: TaskId,
    pub(super) joined: Joined,
    pub(super) code: u32,
    pub(super) output: CommandResult,
}

/// What the next run is given.
pub(super) struct Runs {
    pub(super) stdin: Option<StoredStdin>,
    pub(super) times: Option<Tree>,
    key_suffix: String,
    /// Whether the command is to leave only one job.
    is_single: bool,
    /// Whether a failure is tried again with real times.
    may_retry: bool,
    /// Whether the key has been tried both with and without the input.
    has_tried_both: bool,
    /// They are deleted once the next run has been accepted, so a name never goes back to an older job.
    trials: Vec<JobId>,
}

impl Runs {
    pub(super) async fn plan(
        client: &Client,
        args: &ExecArgs,
        command: &mut StoredCommand,
    ) -> Result<Self> {
        let (is_sought, has_key) = (args.options.is_sought(), args.options.has_key());
        let (is_single, known) = (is_sought || has_key, command.known.as_ref());
        let has_real_times = args.image.is_some() || !command.originals.mounts.is_empty();
        let is_auto = args.times == Times::Auto && has_real_times;
        let may_retry = is_auto && known.is_some_and(Known::is_compile);
        let mut times = None;
        if args.times == Times::Real
            || is_auto && args.needs_real_times(known)
            || may_retry && is_single && !args.is_shared()
        {
            times = Some(real_times(client, args).await?);
        }
        command.settings.checks_times |= is_single && command.lacks_reads(&times);
        let (gives_input, key_suffix) = match command.stdin_kind {
            // A key finds the same jobs whatever kind of file the input is. It matters more that a job
            // which others wait for needs nothing further from its client.
            StdinKind::Null => (is_sought || !has_key, ""),
            // A node never learns that a program has asked for a withheld file's position, or rewound it.
            _ if command.settings.stdin_is_file && !stdin::is_at_start() => (true, "-with-input"),
            _ => (false, ""),
        };
        Ok(Self {
            stdin: if gives_input { Some(command.store_stdin(client).await?) } else { None },
            times,
            key_suffix: key_suffix.into(),
            is_single,
            may_retry,
            has_tried_both: false,
            trials: Vec::new(),
        })
    }

    pub(super) async fn finish(
        &mut self,
        context: &Context,
        client: &Client,
        args: &ExecArgs,
        command: &mut StoredCommand,
    ) -> Result<Ran> {
        let mut first: Option<Ran> = None;
        loop {
            let (task, joined) = self.run_once(context, client, args, command).await?;
            let output: CommandResult = joined.value()?;
            let Some(code) = output.code else {
                if self.stdin.is_some() {
                    bail!("it gave no exit code");
                }
                self.stdin = Some(client.before_deadline(command.store_stdin(client)).await??);
                self.key_suffix += "-with-input";
                self.trials.push(task.job);
                continue;
            };
            // Otherwise each file that it overwrote would count as read, and could not be replaced.
            if output.scratch_sources.is_some() && command.lacks_reads(&self.times) {
                command.settings.checks_times = true;
                self.key_suffix += "-noting-reads";
                continue;
            }
            let ran = Ran { task, joined, code, output };
            // GCC's `#pragma once` goes by times, as does a header that was precompiled without Kiln.
            if code != 0 && self.may_retry && self.times.is_none() {
                first = Some(ran);
                self.times = Some(real_times(client, args).await?);
                self.key_suffix += "-with-times";
                continue;
            }
            let Some(first) = first else { return Ok(ran) };
            let (counted, other) = if code == 0 { (ran, first) } else { (first, ran) };
            if self.is_single {
                _ = client.delete(other.task.job).await;
            }
            return Ok(counted);
        }
    }

    async fn run_once(
        &mut self,
        context: &Context,
        client: &Client,
        args: &ExecArgs,
        command: &StoredCommand,
    ) -> Result<(TaskId, Joined)> {
        loop {
            let mut job = args.options.clone().apply(command.job(&self.stdin, &self.times)?);
            job.overrides.cache = Some(job.reuse && args.may_reuse(command.known.as_ref()));
            job.key += &self.key_suffix;
            let error = match run(context, client, &job, self.times.as_ref(), &self.trials).await {
                Ok(ran) => return Ok(ran),
                Err(error) => error,
            };
            // Another command with this key has finished with the trial that this one found.
            if self.stdin.is_none()
                && matches!(error.downcast_ref(), Some(Error::Gone(JobGone::Deleted)))
            {
                continue;
            }
            if !is_key_in_use(&error) || std::mem::replace(&mut self.has_tried_both, true) {
                return Err(error);
            }
            // The key may name this command with its input, as one that was made up for it does, or without.
            self.stdin = match (&self.stdin, command.stdin_kind) {
                (None, StdinKind::Null | StdinKind::File) => {
                    Some(command.store_stdin(client).await?)
                }
                (Some(_), StdinKind::Null) if self.key_suffix.is_empty() => None,
                _ => return Err(error),
            };
        }
    }
}
