//! Says where a failure began, and how to see it again.

use std::{env, path::absolute};

use kiln_client::{Client, Error};
use kiln_types::{Failure, FailureKind, Outcome, TaskId};
use kiln_watch::{
    Select, TaskView, Tasks, is_failed_command, label, log_tail, one_task, path_to_cause,
};
use serde_json::{Value, json};

use crate::Context;

const LOG_LINES: usize = 20;
const LOG_BYTES: usize = 16 << 10;
/// A long path is shortened to this many tasks at each end.
const SHOWN_AT_EACH_END: usize = 6;

pub struct FailureReport {
    /// The task that the failure began in.
    pub origin: TaskId,
    pub json: Value,
    pub text: String,
}

/// Explains the `failure` that `task` ended with.
pub async fn report(
    context: &Context,
    client: &Client,
    task: TaskId,
    failure: &Failure,
) -> Result<FailureReport, Error> {
    let tasks = Tasks::fetch(client, task.job, Select::Failures).await?;
    let path = path_to_cause(client, &tasks, tasks.find(task)?, &failure.message).await;
    let origin = path.last().map_or(task, |origin| origin.id);
    let (view, _) = one_task(client, origin).await?;
    let first = match (client.join(origin).await?.outcome, &view.error) {
        (Outcome::Failed(first), _) => first,
        (_, Some(exit)) => Failure::new(FailureKind::Error, exit).into(),
        (_, None) => return Err(Error::UnknownTask(origin)),
    };
    let tail = log_tail(client, &view, LOG_BYTES).await.unwrap_or_default().text;
    let skipped = tail.lines().count().saturating_sub(LOG_LINES);
    let log = Vec::from_iter(tail.lines().skip(skipped).map(String::from));
    let rerun = (!view.is_for_client).then(|| rerun_command(context, origin));

    let mut lines = vec!["\nWhere it began, from the root:".into()];
    lines.extend(draw(&tasks, &path));
    lines.extend(inputs(&view));
    // The error that this report follows has usually said it already.
    if !failure.message.contains(&first.message) && !is_failed_command(&view) {
        lines.push(format!("\n{first}"));
    }
    if !first.backtrace.is_empty() {
        lines.push("\nIts backtrace:".into());
    }
    lines.extend(first.backtrace.iter().map(|frame| format!("    at {frame}")));
    if !log.is_empty() {
        lines.push("\nThe end of its log:".into());
    }
    lines.extend(log.iter().map(|line| format!("  | {line}")));
    let others = tasks.iter().filter(|it| is_failed_command(it) && it.id != origin).count();
    if others > 0 {
        let advice = format!("`kiln tasks {} --state failed` lists them", task.job);
        lines.push(format!("\nOther commands that exited with an error: {others} ({advice})"));
    }
    lines.push(match &rerun {
        Some(rerun) => format!("\nTo run it again alone:\n  {rerun}"),
        None => format!(
            "\nIt ran on the machine that started the job, so run it again there. \
             `kiln tasks {} --state failed` lists what failed.",
            task.job
        ),
    });
    let step =
        |task: &&TaskView| json!({ "task": task.id.to_string(), "label": label(&task.call) });
    let json = json!({
        "task": origin.to_string(),
        "path": Vec::from_iter(path.iter().map(step)),
        "objects": kiln_watch::json::objects(&view.call),
        "code": first.kind.code(),
        "message": first.message,
        "backtrace": first.backtrace,
        "log": log,
        "rerun": rerun,
    });
    Ok(FailureReport { origin, json, text: lines.join("\n") })
}

/// Lists the paths of the task's inputs, since its label may be truncated before it names them all.
fn inputs(task: &TaskView) -> Option<String> {
    let paths = task.call.objects.iter().map(|(_, path)| path.as_str());
    let paths = Vec::from_iter(paths.filter(|path| !path.is_empty())).join(", ");
    let advice = format!("`kiln tasks {} --handles` has their handles", task.id);
    (!paths.is_empty()).then(|| format!("\nIts inputs: {paths}\n  ({advice})"))
}

/// The `kiln rerun` command for `task`, with the flags that it needs in the current shell.
fn rerun_command(context: &Context, task: TaskId) -> String {
    let mut command = format!("kiln rerun {task}");
    for (flag, variable, path) in context.flags().unwrap_or_default() {
        if env::var_os(variable).and_then(|set| absolute(set).ok()).as_ref() != Some(&path) {
            command += &format!(" {flag} '{}'", path.to_string_lossy().replace('\'', r"'\''"));
        }
    }
    command
}

fn draw(tasks: &Tasks, path: &[&TaskView]) -> Vec<String> {
    let line = |task: &&TaskView| {
        let location = task.attempt().map(|attempt| {
            format!(", attempt {} on {}", attempt.number, tasks.node_name(attempt.node))
        });
        format!("{}  (task {}{})", label(&task.call), task.index, location.unwrap_or_default())
    };
    let mut lines = Vec::from_iter(path.iter().map(line));
    if let Some(skipped @ 2..) = lines.len().checked_sub(2 * SHOWN_AT_EACH_END) {
        let middle = SHOWN_AT_EACH_END..SHOWN_AT_EACH_END + skipped;
        lines.splice(middle, [format!("… {skipped} more")]);
    }
    let indent = |(depth, line): (usize, String)| match depth {
        0 => format!("  {line}"),
        _ => format!("{}└ {line}", "  ".repeat(depth)),
    };
    lines.into_iter().enumerate().map(indent).collect()
}
