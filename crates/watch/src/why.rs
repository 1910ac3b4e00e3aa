//! What a task is waiting for, right now.

use std::collections::BTreeMap;

use kiln_client::{Client, Error};
use kiln_protocol::{
    GetRoster,
    watch::{Fate, LogStream, PendingReason, TaskStatus, TaskView, WhyQueued},
};
use kiln_types::{AttemptId, NodeId, Phase, Span};

use crate::{
    queries::{or_client_error, peek},
    task_word, time,
};

/// What a task is waiting for.
#[derive(Clone, Debug)]
pub struct WaitReason {
    /// For scripts: `slot`, `label`, `memory`, `ledger_space`, `equal_task`, `data`, `child`, `timer`,
    /// `second_copy`, `disk_space`, `permit`, `node`, `ledger` or, if it computes or has ended, `nothing`.
    pub waits_for: &'static str,
    /// The reason for people, as a phrase that follows the task's label.
    pub text: String,
}

fn because(waits_for: &'static str, text: impl Into<String>) -> WaitReason {
    WaitReason { waits_for, text: text.into() }
}

/// Asks the task's leader or, if it has a live attempt, that attempt's node.
pub async fn reason(
    client: &Client,
    task: &TaskView,
    nodes: &BTreeMap<NodeId, String>,
) -> Result<WaitReason, Error> {
    let present = present_reason(client, task, nodes).await?;
    let Some(trouble) = trouble_of_its_node(client, task).await? else { return Ok(present) };
    Ok(match present.waits_for {
        // An attempt that is about to be handed back looks like one that has ended.
        "second_copy" | "ledger" => because("node", trouble),
        waits_for => because(waits_for, format!("{}; it {trouble}", present.text)),
    })
}

/// Says so if a quarantined node has handed the task back, and no other has taken it.
async fn trouble_of_its_node(client: &Client, task: &TaskView) -> Result<Option<String>, Error> {
    let attempts = &task.history.attempts;
    let ended = attempts.iter().rfind(|it| it.fate != Fate::Live);
    let Some(ended) = ended.filter(|it| it.fate == Fate::Released) else { return Ok(None) };
    if task.history.status.has_ended() || attempts.last().is_some_and(|it| it.node != ended.node) {
        return Ok(None);
    }
    let shard = task.id.job.shard(client.leaders().shard_count());
    let roster = client.leaders().call(&GetRoster { shard }).await?;
    let node = roster.nodes.iter().find(|it| it.info.node.id == ended.node && it.quarantined);
    Ok(node.map(|it| {
        let (name, problems) = (&it.info.name, it.problems.join("; "));
        format!("was handed back by {name}, and no other node has taken it ({name}: {problems})")
    }))
}

async fn present_reason(
    client: &Client,
    task: &TaskView,
    nodes: &BTreeMap<NodeId, String>,
) -> Result<WaitReason, Error> {
    let live = task.history.attempts.iter().find(|attempt| attempt.fate == Fate::Live);
    Ok(match (task.history.status, live) {
        (status, _) if status.has_ended() => {
            because("nothing", format!("has ended ({})", task_word(task)))
        }
        (TaskStatus::Waiting, None) => because("child", "waits for other tasks, and is parked"),
        (_, None) => {
            let reason = client.leaders().call(&WhyQueued { task: task.id }).await?;
            or_client_error(reason, task.id)?
                .map_or(because("ledger", "has just left the queue"), queued)
        }
        (_, Some(live)) => {
            let attempt = AttemptId { task: task.id, number: live.number };
            let glimpses =
                peek(client, task.id.job, live.node, vec![(attempt, LogStream::Log, u64::MAX)])
                    .await?;
            let node = nodes.get(&live.node).map_or("a node", String::as_str);
            match glimpses.map(|mut all| all.pop().and_then(|it| Some((it.phase?, it)))) {
                Some(Some(((phase, _), it)))
                    if it.awaits_disk_space && phase != Phase::Computing =>
                {
                    let advice = "the cluster's disks are full; see `kiln storage`";
                    because("disk_space", format!("waits for disk space (on {node}): {advice}"))
                }
                Some(Some(((phase, _), it))) if it.awaits_quota && phase != Phase::Computing => {
                    let why =
                        "what its lost attempts wrote must be collected, or shard 0 must answer";
                    because(
                        "quota",
                        format!("waits for room in its user's quota (on {node}): {why}"),
                    )
                }
                Some(Some((_, it))) if it.awaits_memory => {
                    let why = "other tasks have not left as much as it is expected to need";
                    because("memory", format!("waits for memory (on {node}): {why}"))
                }
                Some(Some(((_, lasted), it))) if it.awaits_permit => {
                    let (lasted, why) =
                        (time(lasted), "its shard's leader is slow or out of reach");
                    because(
                        "permit",
                        format!("waits for a permit to start (on {node}, for {lasted}): {why}"),
                    )
                }
                Some(Some(((phase, lasted), it))) => {
                    let may_join = it.awaits_tasks || task.history.status == TaskStatus::Waiting;
                    on_node(task, phase, lasted, may_join, node)
                }
                Some(None) => because("ledger", format!("is on its way to or from {node}")),
                None => {
                    because("node", format!("is on {node}, which does not answer; it will restart"))
                }
            }
        }
    })
}

fn queued(reason: PendingReason) -> WaitReason {
    match reason {
        PendingReason::EqualTask => {
            because("equal_task", "waits to share the result of an equal task")
        }
        PendingReason::Seat(name) => because(
            "seat",
            format!("waits for a seat of `{name}`; `kiln limit` shows how many are taken"),
        ),
        PendingReason::Room => because(
            "ledger_space",
            "waits for room on the ledger's disks, which jobs or other data have taken",
        ),
        PendingReason::Slot { slots, queued } => {
            let why = format!(
                "the {slots} that suit it are taken, and its shard has {queued} tasks queued"
            );
            because("slot", format!("waits for a slot: {why}"))
        }
        PendingReason::Node { labels, memory_bytes, away } => {
            let (waits_for, need) = match Vec::from_iter(labels).join(", ") {
                none if none.is_empty() => {
                    ("memory", format!("slots and {} MiB", memory_bytes >> 20))
                }
                labels => ("label", format!("the label {labels}")),
            };
            let advice = match away.join(", ") {
                none if none.is_empty() => "start one".into(),
                away => format!("bring back {away}"),
            };
            because(waits_for, format!("waits for a node with {need}, and none is up; {advice}"))
        }
    }
}

fn on_node(task: &TaskView, phase: Phase, lasted: Span, may_join: bool, node: &str) -> WaitReason {
    let (waits_for, doing) = match phase {
        Phase::Queueing => ("slot", "waits for a slot"),
        Phase::Fetching => ("data", "waits for data"),
        Phase::Computing => ("nothing", "is computing"),
        Phase::Waiting if task.is_standing_by => (
            "stable_node",
            "waits for its node to stay up for a while, since nodes keep dying under it",
        ),
        Phase::Waiting if may_join => ("child", "waits for other tasks"),
        Phase::Waiting => ("timer", "waits for a timer"),
        Phase::Storing => ("second_copy", "waits for a second copy of its result"),
    };
    because(waits_for, format!("{doing} (on {node}, for {})", time(lasted)))
}

#[test]
fn a_suspect_that_stands_by_is_not_said_to_wait_for_a_timer() {
    let task = TaskView { is_standing_by: true, ..crate::testing::task(0, None, [0; 3]) };
    assert_eq!(
        on_node(&task, Phase::Waiting, Span::default(), false, "a").waits_for,
        "stable_node"
    );
}

#[test]
fn the_length_of_a_queue_is_given_as_one_shards() {
    let text = queued(PendingReason::Slot { slots: 2, queued: 5 }).text;
    assert!(text.ends_with("its shard has 5 tasks queued"), "{text}");
}
