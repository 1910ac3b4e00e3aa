//! `kiln tasks`.

use anyhow::Result;
use kiln_types::Span;
use kiln_watch::{JobView, Select, TaskStatus, TaskView, Tasks, label, task_word, time};
use serde_json::json;

use super::target;
use crate::{
    Context,
    output::{note, printable, table},
};

const SHOWN_TASKS: usize = 100;
const STATES: [&str; 7] =
    ["queued", "running", "waiting", "succeeded", "reused", "failed", "cancelled"];

#[derive(clap::Args)]
pub struct TasksArgs {
    #[command(flatten)]
    target: target::TargetArgs,
    /// Lists only the tasks in this state. May be repeated.
    #[arg(long, value_parser = STATES)]
    state: Vec<String>,
    /// Lists the slowest tasks first, instead of in the order of spawning.
    #[arg(long)]
    slowest: bool,
    /// Adds the handles of the first few objects in each task's arguments, for use with `kiln get`.
    #[arg(long)]
    handles: bool,
    /// How many tasks to list. Default: 100, or all with `--json`.
    #[arg(short = 'n', long, value_name = "N")]
    limit: Option<usize>,
}

pub async fn tasks(context: &Context, args: TasksArgs) -> Result<()> {
    let client = context.connect().await?;
    let top = args.target.resolve(&client).await?;
    let tasks = Tasks::fetch(&client, top.job, Select::All).await?;
    let mut listed = tasks.subtree(tasks.find(top)?);
    if !args.state.is_empty() {
        listed.retain(|task| args.state.iter().any(|it| it == task_word(task)));
    }
    if args.slowest {
        listed.sort_by_key(|task| std::cmp::Reverse(time_on_node(task, &tasks.job)));
    }
    let count = listed.len();
    listed.truncate(args.limit.unwrap_or(if context.json { count } else { SHOWN_TASKS }));
    let describe = |task: &&TaskView| kiln_watch::json::task(task, tasks.nodes());
    let described = Vec::from_iter(listed.iter().filter(|_| context.json).map(describe));
    let header = ["TASK", "PARENT", "STATE", "TIME", "NODE", "ATTEMPTS", "CALL"];
    let text = table(header, listed.iter().map(|task| task_row(&tasks, task, args.handles)));
    context.print(
        json!({ "job": kiln_watch::json::job(&tasks.job), "tasks": described }),
        printable(&text),
    )?;
    if args.limit.is_none() && listed.len() < count {
        note(format!("these are the first {SHOWN_TASKS}; `-n {count}` lists all"));
    }
    Ok(())
}

/// The time from the assignment of the task's last attempt until its end, or until now.
fn time_on_node(task: &TaskView, job: &JobView) -> Option<Span> {
    let history = &task.history;
    let until = if history.status.has_ended() { history.ended } else { job.elapsed };
    task.attempt().filter(|_| history.status != TaskStatus::Queued).map(|it| until - it.began)
}

fn task_row(tasks: &Tasks, task: &TaskView, with_handles: bool) -> [String; 7] {
    let or_dash = |cell: Option<String>| cell.unwrap_or("-".into());
    let error = task.error.iter().map(|error| error.replace('\n', " "));
    let mut call = error.fold(label(&task.call), |call, error| format!("{call}: {error}"));
    if with_handles {
        call.extend(task.call.objects.iter().map(|(handle, _)| format!("  {handle}")));
    }
    [
        task.index.to_string(),
        or_dash(task.parent.map(|parent| parent.to_string())),
        task_word(task).into(),
        or_dash(time_on_node(task, &tasks.job).map(time)),
        or_dash(task.attempt().map(|attempt| tasks.node_name(attempt.node).into())),
        task.history.attempts.last().map_or(0, |attempt| attempt.number).to_string(),
        call,
    ]
}
