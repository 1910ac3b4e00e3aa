//! `kiln logs`.

use std::{
    io::{self, Write},
    time::Duration,
};

use anyhow::Result;
use kiln_watch::{Line, Logs, Select, Tasks, fate_word};
use serde_json::json;
use tokio::time::sleep;

use super::{target, warn_if_trimmed};
use crate::{
    Context,
    output::{note, printable},
};

const FOLLOW_EVERY: Duration = Duration::from_millis(400);

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    target: target::Args,
    /// Goes on printing lines as they are written, until the task ends.
    #[arg(short, long)]
    follow: bool,
    /// Prints the logs of superseded attempts too.
    #[arg(long)]
    superseded: bool,
}

pub async fn show(context: &Context, Args { target, follow, superseded }: Args) -> Result<()> {
    let client = context.connect().await?;
    let id = target.resolve(&client).await?;
    let mut tasks = Tasks::fetch(&client, id.job, Select::WithLogs).await?;
    warn_if_trimmed(&tasks.job);
    let (mut logs, mut is_read, mut is_last) = (Logs::new(superseded), true, tasks.is_final());
    loop {
        let top = tasks.find(id)?;
        let print = |line: Line| is_read &= print(&line, context.json).is_ok();
        logs.show_news(&client, &tasks, top, print).await?;
        if is_last || !follow || !is_read {
            return Ok(());
        }
        // The task may have ended in the middle of the last pass over its job, so one more is made.
        is_last = top.history.status.has_ended();
        if !is_last {
            sleep(FOLLOW_EVERY).await;
        }
        tasks.refresh(&client).await?;
    }
}

fn print(&Line { task, attempt, text, is_remark }: &Line, as_json: bool) -> io::Result<()> {
    let source = format!("[{} {}#{}]", task.call.entrypoint, task.index, attempt.number);
    if is_remark {
        note(printable(&format!("{source} ({text})")));
        return Ok(());
    }
    let line = match as_json {
        true => json!({
            "task": task.id.to_string(),
            "entrypoint": task.call.entrypoint,
            "attempt": attempt.number,
            "fate": fate_word(attempt.fate),
            "line": text,
        })
        .to_string(),
        false => printable(&format!("{source} {text}")),
    };
    writeln!(io::stdout(), "{line}")
}
