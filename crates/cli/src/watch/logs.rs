//! `kiln logs`.

use std::{
    io::{self, Write},
    time::Duration,
};

use anyhow::{Context as _, Result, ensure};
use kiln_watch::{LogFollower, LogLine, LogStream, Select, Tasks, fate_word};
use serde_json::json;
use tokio::time::sleep;

use super::target;
use crate::{
    Context,
    output::{Blocking, for_stdout, note, printable},
};

const FOLLOW_EVERY: Duration = Duration::from_millis(400);
/// How many more passes wait for the logs of attempts that ended during the last one.
const MAX_CATCH_UPS: u32 = 50;

#[derive(clap::Args)]
pub struct LogsArgs {
    #[command(flatten)]
    target: target::TargetArgs,
    /// Keeps printing lines as they are written, until the task ends.
    #[arg(short, long)]
    follow: bool,
    /// Prints the logs of superseded attempts too.
    #[arg(long)]
    superseded: bool,
}

pub async fn show(
    context: &Context,
    LogsArgs { target, follow, superseded }: LogsArgs,
) -> Result<()> {
    let client = context.connect().await?;
    let id = target.resolve(&client).await?;
    let mut tasks = Tasks::fetch(&client, id.job, Select::WithLogs).await?;
    let mut logs = LogFollower::new(superseded);
    let (mut is_last, mut catch_ups) = (tasks.is_final(), 0);
    loop {
        let top = tasks.find(id)?;
        let mut printed = Ok(());
        let print = |line: LogLine| {
            if printed.is_ok() {
                printed = print(&line, context.json);
            }
        };
        logs.show_new_lines(&client, &tasks, top, print).await?;
        match printed {
            // The reader has all that it wants.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(()),
            printed => printed.context("cannot write the log")?,
        }
        let may_catch_up = logs.is_behind() && catch_ups < MAX_CATCH_UPS;
        catch_ups += u32::from(may_catch_up && (is_last || !follow));
        if (is_last || !follow) && !may_catch_up {
            ensure!(
                !logs.is_behind(),
                "some logs are still being stored, or their nodes do not answer; ask again"
            );
            ensure!(logs.is_whole(), "some logs could not be read, as is noted above");
            return Ok(());
        }
        // The task may have ended during the last pass over its job, so make one more pass.
        is_last = top.history.status.has_ended();
        if !is_last || may_catch_up {
            sleep(FOLLOW_EVERY).await;
        }
        tasks.refresh(&client).await?;
    }
}

fn print(line: &LogLine, as_json: bool) -> io::Result<()> {
    let &LogLine { task, attempt, stream, text, is_remark } = line;
    let source = format!("[{} {}#{}]", task.call.entrypoint, task.index, attempt.number);
    if is_remark {
        note(printable(&format!("{source} ({text})")));
        return Ok(());
    }
    let line = if as_json {
        json!({
            "task": task.id.to_string(),
            "entrypoint": task.call.entrypoint,
            "attempt": attempt.number,
            "fate": fate_word(attempt.fate),
            "stream": match stream {
                LogStream::Log => "log",
                LogStream::Stdout => "stdout",
                LogStream::Stderr => "stderr",
            },
            "line": text,
        })
        .to_string()
    } else {
        for_stdout(&format!("{source} {text}"))
    };
    writeln!(Blocking(io::stdout().lock()), "{line}")
}
