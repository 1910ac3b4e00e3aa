//! Runs steps on this machine, as Ninja would.

use std::{
    fs, io,
    path::Path,
    process::{Output, Stdio},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Instant,
};

use futures::{
    FutureExt, StreamExt, TryFutureExt,
    future::{join, try_join3},
    stream::FuturesUnordered,
};
use kiln_ninja::EdgeId;
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use tokio::{
    io::{AsyncRead, AsyncReadExt},
    process::Command,
};
use tokio_util::sync::CancellationToken;

use crate::{
    build::{Build, Fate},
    disk::{changed_ns, just_now_ns},
    error::{At, Error, Result},
    paths,
    project::Step,
    record::{InputTimes, Success, caught_up_ns},
};

/// What the cluster has shown of a step that must run here.
#[derive(Default)]
pub struct Returned {
    /// The places that it is known to depend on.
    pub seen: Vec<String>,
    /// Those that it may read here, or else write.
    pub guessed: Vec<String>,
    /// The files that its command, its scripts or its messages name.
    pub named: Vec<String>,
    /// Otherwise it is tried on the cluster whenever it is stale, to see what it needs by then.
    pub is_for_good: bool,
    pub reads_secrets: bool,
}

impl Returned {
    pub fn for_good() -> Self {
        Self { is_for_good: true, ..Self::default() }
    }
}

/// A step that is running.
struct Started {
    id: EdgeId,
    at: Instant,
    time_ns: i64,
    /// An input that is newer than this was changed after the step began.
    limit_ns: i64,
    outputs_ns: Vec<Option<i64>>,
}

impl Build<'_> {
    /// Runs some of these steps, which do not depend on each other. Gives each that ended, and its
    /// success if any.
    pub(crate) async fn run_here(&mut self, ids: &[EdgeId]) -> Vec<(EdgeId, Option<Success>)> {
        let watch = self.watch_secrets(ids);
        let ended = self.run_all(&watch.steps).await;
        self.keep_private(watch);
        ended
    }

    async fn run_all(&mut self, ids: &[EdgeId]) -> Vec<(EdgeId, Option<Success>)> {
        let pool_of = |it: &&EdgeId| self.project.manifest.edge(**it).pool();
        let (free, pooled): (Vec<EdgeId>, Vec<_>) =
            ids.iter().partition(|it| pool_of(it).is_none());
        let mut ended = Vec::new();
        for (ids, limit) in [(free, self.options.local_jobs.max(1)), (pooled, 1)] {
            let (mut waiting, mut running) = (ids.into_iter(), FuturesUnordered::new());
            loop {
                while running.len() < limit
                    && !self.interrupt.is_cancelled()
                    && self.failures_left() != Some(0)
                    && let Some(id) = waiting.next()
                {
                    running.extend(self.start(id));
                }
                let Some((started, outcome)) = running.next().await else { break };
                ended.push((started.id, self.end(&started, outcome)));
            }
        }
        ended
    }

    fn start(&mut self, id: EdgeId) -> Option<impl Future<Output = (Started, Outcome)> + use<>> {
        let is_console = self.project.manifest.edge(id).is_console();
        if is_console {
            self.report(id, Fate::Ran, &[], &[]);
        }
        let step = self.project.step(id)?;
        let newest_ns = InputTimes::default().newest_ns(&self.project, step, &[]);
        let time_ns = just_now_ns();
        let outputs_ns = step.outputs().map(|it| self.project.modified_ns(it)).collect();
        let limit_ns = caught_up_ns(time_ns, newest_ns);
        let started = Started { id, at: Instant::now(), time_ns, limit_ns, outputs_ns };
        let (command, interrupt) =
            (self.prepare(step), (self.interrupt.clone(), self.is_ctrl_c.clone()));
        Some(async move { (started, async { run(command?, is_console, interrupt).await }.await) })
    }

    fn prepare(&self, step: Step) -> Result<Command> {
        for path in step.files().map(|it| self.project.absolute(it)) {
            fs::create_dir_all(paths::parent(&path)).at(paths::parent(&path))?;
        }
        if let Some(path) = step.response_file() {
            fs::write(self.project.absolute(path), step.response()).at(path)?;
        }
        let mut command = Command::new("/bin/sh");
        command.arg("-c").current_dir(&self.project.folder).kill_on_drop(true);
        if !step.edge.is_console() {
            command.arg(with_one_stream(&step.command.line));
            command
                .stdin(Stdio::null())
                .stdout(Stdio::piped())
                .stderr(Stdio::piped())
                .process_group(0);
        } else if self.options.spares_stdout {
            command.arg(&step.command.line).stdout(io::stderr());
        } else {
            command.arg(&step.command.line);
        }
        Ok(command)
    }

    fn end(&mut self, started: &Started, outcome: Outcome) -> Option<Success> {
        // Two steps that add to one log would otherwise make each other stale for ever.
        if let Some(returned) = self.returned.get_mut(&started.id) {
            let is_written = |it: fs::Metadata| changed_ns(&it) > started.time_ns;
            returned.guessed.retain(|it| !fs::metadata(it).is_ok_and(is_written));
        }
        let (step, mut messages) = (self.project.step(started.id)?, Vec::new());
        let success = outcome.and_then(|output| {
            messages = [output.stdout, output.stderr].concat();
            match output.status.code() {
                Some(0) => self.success(step, started, &mut messages),
                Some(code) => Err(Error::Refused(format!("it exited with code {code}"))),
                None => Err(Error::Refused(format!("it ended with {}", output.status))),
            }
        });
        match &success {
            Ok(_) if step.edge.is_console() => {}
            Ok(_) => self.report(started.id, Fate::Ran, &messages, &[]),
            Err(_) if self.interrupt.is_cancelled() => self.clean_up(step, started),
            Err(error) => self.report(started.id, Fate::Failed, &messages, &[error.to_string()]),
        }
        success.ok()
    }

    /// Like Ninja, removes the outputs that an interrupted step had begun to write.
    fn clean_up(&self, step: Step, started: &Started) {
        let outputs = step.outputs().zip(&started.outputs_ns);
        let changed = outputs.filter(|it| self.project.modified_ns(it.0) != *it.1).map(|it| it.0);
        for path in changed.chain(step.command.depfile.as_deref()) {
            _ = fs::remove_file(self.project.absolute(path));
        }
    }

    fn success(&self, step: Step, started: &Started, messages: &mut Vec<u8>) -> Result<Success> {
        let (project, command) = (&self.project, step.command);
        let discovered = self.consume_lists(step, messages)?;
        // A generator rewrites some of its own inputs.
        let newest_ns = InputTimes::default().newest_ns(project, step, &discovered);
        let inputs_ns = match command.generator {
            true => caught_up_ns(just_now_ns(), newest_ns),
            false => started.limit_ns,
        };
        Ok(Success { duration: started.at.elapsed(), inputs_ns, discovered })
    }
}

type Outcome = Result<Output>;

/// Ninja gives a command one pipe for both of its streams.
pub fn with_one_stream(line: &str) -> String {
    format!("exec 2>&1; {line}")
}

/// Like Ninja, this passes an interruption on, and waits for as long as the command tidies up.
async fn run(
    mut command: Command,
    is_console: bool,
    (interrupt, is_ctrl_c): (CancellationToken, Arc<AtomicBool>),
) -> Outcome {
    let shell = Path::new("/bin/sh");
    let mut child = command.spawn().at(shell)?;
    let pid = child.id().and_then(|it| Pid::from_raw(it as i32));
    let (stdout, stderr) = (read_all(child.stdout.take()), read_all(child.stderr.take()));
    let shell_ended = CancellationToken::new();
    let status = child.wait().inspect(|_| shell_ended.cancel());
    let mut output = std::pin::pin!(
        try_join3(status, stdout, stderr).map_ok(|(status, stdout, stderr)| Output {
            status,
            stdout,
            stderr
        })
    );
    if let Some(output) = interrupt.run_until_cancelled(&mut output).await {
        return output.at(shell);
    }
    _ = pid.map(|pid| match (is_console, is_ctrl_c.load(Relaxed)) {
        // It has that from the terminal, and a second one would end its tidying.
        (true, true) => Ok(()),
        (true, false) => kill_process(pid, Signal::TERM),
        (false, true) => kill_process_group(pid, Signal::INT),
        (false, false) => kill_process_group(pid, Signal::TERM),
    });
    // What the shell has started with `&` ignores SIGINT, outlives it, and holds the pipes.
    let group = pid.filter(|_| !is_console && is_ctrl_c.load(Relaxed));
    let end_jobs =
        shell_ended.cancelled().map(|()| group.map(|it| kill_process_group(it, Signal::TERM)));
    _ = join(output, end_jobs).await;
    Err(Error::Interrupted)
}

async fn read_all(pipe: Option<impl AsyncRead + Unpin>) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    if let Some(mut pipe) = pipe {
        pipe.read_to_end(&mut bytes).await?;
    }
    Ok(bytes)
}
