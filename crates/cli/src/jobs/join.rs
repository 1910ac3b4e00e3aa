//! `kiln join`: waiting for a task, and saying how it ended.

use anyhow::Result;
use kiln_client::{Client, Counts, Error, Joined, json};
use kiln_types::{Failure, FailureKind, Outcome, TaskId};
use kiln_watch::{TaskView, log_tail, one_task};
use serde_json::{Value, json};

use super::exec::CommandResult;
use crate::{
    Context,
    errors::DetailedError,
    output::{self, note},
    watch::{failure, live},
};

pub async fn join(context: &Context, client: &Client, task: TaskId) -> Result<()> {
    let JoinReport { json, text } = wait(context, client, task).await?.1;
    context.print(json, text)
}

/// What to print about a task that succeeded.
pub struct JoinReport {
    pub json: Value,
    pub text: String,
}

/// Shows progress until `task` ends. It is an error unless the task succeeded.
pub async fn wait(
    context: &Context,
    client: &Client,
    task: TaskId,
) -> Result<(Joined, JoinReport)> {
    let joined = live::follow(client, task).await?;
    let mut fields = describe(task, &joined);
    let report = match &joined.outcome {
        Outcome::Failed(it) => failure::report(context, client, task, it).await.ok(),
        _ => None,
    };
    if report.as_ref().is_none_or(|report| report.origin != task) {
        show_log(client, &joined).await;
    }
    let details = report.map(|report| {
        fields["failure"] = report.json;
        report.text
    });
    let result = match joined.payload().and_then(json::decode) {
        Ok(result) => result,
        Err(error) => return Err(DetailedError { error, fields, details }.into()),
    };
    let published = joined.published.iter();
    let published = published.map(|(name, object)| format!("\npublished {name} {}", object.handle));
    let text = result.as_str().map_or_else(|| format!("{result:#}"), String::from);
    fields["result"] = result;
    if let Some(command) = FailedCommand::of(client, task, &joined).await? {
        command.show_output(client).await;
        fields["state"] = "failed".into();
        let error = Error::Failed(command.failure.into());
        return Err(DetailedError { error, fields, details: None }.into());
    }
    let text = output::for_stdout(&(text + &published.collect::<String>()));
    Ok((joined, JoinReport { json: fields, text }))
}

/// A job that is one command, which did not exit with 0. The ledger has a result for it, since a parent
/// would be given one, but the job has failed.
pub struct FailedCommand {
    pub failure: Failure,
    view: TaskView,
}

impl FailedCommand {
    pub async fn of(client: &Client, task: TaskId, joined: &Joined) -> Result<Option<Self>, Error> {
        if !task.is_root() || !joined.value().is_ok_and(|it: CommandResult| it.code != Some(0)) {
            return Ok(None);
        }
        // Only the job's leader can tell a command from a function that returns a command's result.
        let (view, _) = one_task(client, task).await?;
        let failure = view.error.as_ref().map(|it| Failure::new(FailureKind::Error, it));
        Ok(failure.map(|failure| Self { failure, view }))
    }

    async fn show_output(&self, client: &Client) {
        const SHOWN_BYTES: usize = 32 << 10;
        match log_tail(client, &self.view, SHOWN_BYTES).await {
            Ok(tail) if tail.text.is_empty() => {}
            Ok(tail) => {
                if tail.is_cut {
                    note("the end of its output follows; `kiln logs` has all of it");
                }
                note(output::printable(tail.text.trim_end()));
            }
            Err(error) => note(format!("cannot read the command's output: {error}")),
        }
    }
}

fn describe(task: TaskId, joined: &Joined) -> Value {
    let state = match joined.outcome {
        Outcome::Succeeded(_) => "succeeded",
        Outcome::Failed(_) => "failed",
        Outcome::Cancelled => "cancelled",
    };
    let published = joined.published.iter().map(|(name, object)| (name, object.handle.to_string()));
    let Counts { tasks, attempts, reused, .. } = joined.counts;
    json!({
        "job": task.job.to_string(),
        "state": state,
        "published": published.collect::<Value>(),
        "log": joined.log.as_ref().map(|log| log.handle.to_string()),
        "tasks": tasks,
        "attempts": attempts,
        "tasks_reused": reused,
    })
}

/// A log is a diagnostic, so failing to read it fails nothing.
async fn show_log(client: &Client, joined: &Joined) {
    const SHOWN_BYTES: u64 = 16 << 10;
    let Some(log) = &joined.log else { return };
    let len_bytes = log.handle.len_bytes;
    if len_bytes > SHOWN_BYTES {
        note("the end of the log follows; `kiln logs` has all of it");
    }
    match client.store().read(log, len_bytes.saturating_sub(SHOWN_BYTES)..len_bytes).await {
        Ok(text) => note(output::printable(String::from_utf8_lossy(&text).trim_end())),
        Err(error) => note(format!("cannot read the task's log: {error}")),
    }
}
