//! `kiln why`.

use anyhow::Result;
use kiln_client::{Client, Error};
use kiln_types::Span;
use kiln_watch::{
    Misses, PathStep, Released, Select, SlotUse, TaskView, Tasks, TimeSplit, critical_path, label,
    task_word, time,
};
use serde_json::{Value, json};

use super::{live, misses, target};
use crate::{
    Context,
    output::{printable, table},
};

/// A long critical path is reduced to this many of its slowest steps.
const SHOWN_STEPS: usize = 20;
/// A long chain of waiting tasks is shortened to this many at each end.
const SHOWN_AT_EACH_END: usize = 5;
const SHOWN_ENTRYPOINTS: usize = 10;
const BAR_CHARS: f64 = 30.0;

pub async fn explain(context: &Context, target: target::TargetArgs) -> Result<()> {
    let client = context.connect().await?;
    let id = target.resolve(&client).await?;
    let mut tasks = Tasks::fetch(&client, id.job, Select::All).await?;
    if tasks.find(id)?.history.status.has_ended() && !tasks.is_final() {
        tasks.refresh(&client).await?;
    }
    if tasks.find(id)?.history.status.has_ended() {
        tasks.recall_cancelled_phases(&client, id).await?;
    }
    let top = tasks.find(id)?;
    let (mut json, text) = if top.history.status.has_ended() {
        let (status, found) = tokio::join!(client.status(), kiln_watch::misses(&client, id));
        let used = SlotUse::of(&tasks, top, status?.slots());
        let (mut json, text) = where_time_went(&tasks, top, &used);
        let found = match found {
            // They come from the owner's other jobs, which a public job does not show.
            Err(Error::NotOwner) => Misses::default(),
            found => found?,
        };
        json["misses"] = kiln_watch::misses_json(&found);
        (json, text + &misses::text(&found))
    } else {
        what_it_waits_for(&client, &tasks, top).await?
    };
    json["task"] = json!(id.to_string());
    json["state"] = json!(task_word(top));
    context.print(json, printable(&text))
}

async fn what_it_waits_for(
    client: &Client,
    tasks: &Tasks,
    top: &TaskView,
) -> Result<(Value, String)> {
    let path = tasks.waiting_path(top);
    let mut chain = Vec::new();
    let mut lines = Vec::new();
    for (depth, &(task, open)) in path.iter().enumerate() {
        if depth >= SHOWN_AT_EACH_END && depth + SHOWN_AT_EACH_END < path.len() {
            let skipped = path.len() - 2 * SHOWN_AT_EACH_END;
            if depth == SHOWN_AT_EACH_END {
                lines.push(format!("  … through {skipped} more"));
            }
            continue;
        }
        let reason = kiln_watch::reason(client, task, tasks.nodes()).await?;
        let label = label(&task.call);
        let goes_on = reason.waits_for == "child" && open > 0;
        let indent = if depth == 0 { "" } else { "  └ " };
        let more = if goes_on { format!("; the oldest of {open} is") } else { String::new() };
        lines.push(format!("{indent}task {} {label} {}{more}", task.index, reason.text));
        chain.push(json!({
            "task": task.id.to_string(),
            "label": label,
            "waits_for": reason.waits_for,
            "detail": reason.text,
        }));
        if !goes_on {
            break;
        }
    }
    lines.push(format!(
        "\nthe job, after {}: {}",
        time(tasks.job.elapsed),
        live::counts(&tasks.job)
    ));
    Ok((json!({ "chain": chain }), lines.join("\n")))
}

fn where_time_went(tasks: &Tasks, top: &TaskView, used: &SlotUse) -> (Value, String) {
    let steps = critical_path(tasks, top);
    let split = TimeSplit::of(&steps);
    let state = task_word(top);
    let total = split.total();
    let count = steps.len();
    let title = format!("{} {state} in {}. Its critical path:\n", label(&top.call), time(total));
    let parts = split.parts().map(|(name, part)| {
        let share = part.ms() / total.ms().max(f64::MIN_POSITIVE);
        let bar = "█".repeat((share * BAR_CHARS).round() as usize);
        format!("  {name:8} {:>7} {:>3.0}%  {bar}", time(part), share * 100.0).trim_end().into()
    });
    let mut shown = Vec::from_iter(steps.iter().enumerate());
    shown.sort_by_key(|(_, step)| std::cmp::Reverse(step.split.total()));
    shown.truncate(SHOWN_STEPS);
    shown.sort_by_key(|&(index, _)| index);
    let header = ["TASK", "FROM", "TOTAL", "QUEUEING", "FETCHING", "COMPUTE", "NODE", "CALL"];
    let mut text = [&[title][..], &parts, &[String::new()]].concat();
    text.push(table(header, shown.iter().map(|(_, step)| row(tasks, step))));
    if count > SHOWN_STEPS {
        text.push(format!(
            "These are the longest {SHOWN_STEPS} of its {count} tasks; --json has all."
        ));
    }
    let released = Released::of(tasks, top);
    text.extend(released.summary().map(|it| format!("\n{it}")));
    if !used.entrypoints.is_empty() || used.unknown_slots > 0.0 {
        text.push(format!("\n{}", used.summary(split)));
    }
    if !used.entrypoints.is_empty() {
        text.push(format!("\n{}", entrypoint_table(used)));
    }
    let json = json!({
        "critical_path": kiln_watch::json::critical_path(&steps),
        "released": { "attempts": released.attempts, "total_ms": released.total_ms },
        "slot_use": kiln_watch::json::slot_use(used, split),
    });
    (json, text.join("\n"))
}

fn entrypoint_table(used: &SlotUse) -> String {
    let total_ms: f64 = used.entrypoints.iter().map(|it| it.compute_ms).sum();
    let rows = used.entrypoints.iter().take(SHOWN_ENTRYPOINTS).map(|it| {
        [
            format!("{:.0}%", 100.0 * it.compute_ms / total_ms),
            format!("{:.1}s", it.compute_ms / 1e3),
            it.tasks.to_string(),
            time(it.longest),
            it.entrypoint.clone(),
        ]
    });
    table(["SHARE", "COMPUTE", "TASKS", "LONGEST", "ENTRYPOINT"], rows)
}

fn row(tasks: &Tasks, PathStep { task, intervals, split }: &PathStep) -> [String; 8] {
    [
        task.index.to_string(),
        time(intervals.last().map_or(Span::default(), |&(from, _)| from)),
        time(split.total()),
        time(split.queueing),
        time(split.fetching),
        time(split.compute),
        task.attempt().map_or("-", |attempt| tasks.node_name(attempt.node)).into(),
        label(&task.call),
    ]
}
