//! `kiln why`.

use anyhow::Result;
use kiln_client::Client;
use kiln_types::Span;
use kiln_watch::{Select, Split, Step, TaskView, Tasks, critical_path, label, status_word, time};
use serde_json::{Value, json};

use super::{live, target, warn_if_trimmed};
use crate::{
    Context,
    output::{printable, table},
};

/// Of a longer path, the steps that took longest are shown.
const SHOWN_STEPS: usize = 20;
/// Of a longer chain of waiting tasks, both ends are shown.
const SHOWN_AT_EACH_END: usize = 5;
const BAR_CHARS: f64 = 30.0;

pub async fn explain(context: &Context, target: target::Args) -> Result<()> {
    let client = context.connect().await?;
    let id = target.resolve(&client).await?;
    let mut tasks = Tasks::fetch(&client, id.job, Select::All).await?;
    warn_if_trimmed(&tasks.job);
    if tasks.find(id)?.history.status.has_ended() && !tasks.is_final() {
        tasks.refresh(&client).await?;
    }
    let top = tasks.find(id)?;
    let (mut json, text) = match top.history.status.has_ended() {
        true => where_time_went(&tasks, top),
        false => what_it_waits_for(&client, &tasks, top).await?,
    };
    json["task"] = json!(id.to_string());
    json["state"] = json!(status_word(top.history.status));
    context.print(json, printable(&text))
}

async fn what_it_waits_for(
    client: &Client,
    tasks: &Tasks,
    top: &TaskView,
) -> Result<(Value, String)> {
    let path = tasks.waiting_path(top);
    let (mut chain, mut lines) = (Vec::new(), Vec::new());
    for (depth, &(task, open)) in path.iter().enumerate() {
        if depth >= SHOWN_AT_EACH_END && depth + SHOWN_AT_EACH_END < path.len() {
            let skipped = path.len() - 2 * SHOWN_AT_EACH_END;
            lines.extend(
                (depth == SHOWN_AT_EACH_END).then(|| format!("  … through {skipped} more")),
            );
            continue;
        }
        let reason = kiln_watch::reason(client, task, tasks.nodes()).await?;
        let (label, goes_on) = (label(&task.call), reason.waits_for == "child" && open > 0);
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

fn where_time_went(tasks: &Tasks, top: &TaskView) -> (Value, String) {
    let steps = critical_path(tasks, top);
    let (split, state) = (Split::of(&steps), status_word(top.history.status));
    let (total, count) = (split.total(), steps.len());
    let title = format!("{} {state} in {}. Its critical path:\n", label(&top.call), time(total));
    let parts = split.parts().map(|(name, part)| {
        let share = part.ms() / total.ms().max(f64::MIN_POSITIVE);
        let bar = "█".repeat((share * BAR_CHARS).round() as usize);
        format!("  {name:8} {:>7} {:>3.0}%  {bar}", time(part), share * 100.0).trim_end().into()
    });
    let mut shown = Vec::from_iter(steps.iter().enumerate());
    shown.sort_by_key(|(_, step)| std::cmp::Reverse(step.split.total()));
    shown.truncate(SHOWN_STEPS);
    shown.sort_by_key(|&(place, _)| place);
    let header = ["TASK", "FROM", "TOTAL", "QUEUEING", "FETCHING", "COMPUTE", "NODE", "CALL"];
    let mut text = [&[title][..], &parts, &[String::new()]].concat();
    text.push(table(header, shown.iter().map(|(_, step)| row(tasks, step))));
    if count > SHOWN_STEPS {
        text.push(format!(
            "These are the longest {SHOWN_STEPS} of its {count} tasks; --json has all."
        ));
    }
    (json!({ "critical_path": kiln_watch::json::critical_path(&steps) }), text.join("\n"))
}

fn row(tasks: &Tasks, Step { task, stretches, split }: &Step) -> [String; 8] {
    [
        task.index.to_string(),
        time(stretches.last().map_or(Span::default(), |&(from, _)| from)),
        time(split.total()),
        time(split.queueing),
        time(split.fetching),
        time(split.compute),
        task.attempt().map_or("-", |attempt| tasks.node_name(attempt.node)).into(),
        label(&task.call),
    ]
}
