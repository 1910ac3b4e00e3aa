//! The conversions of the ledger, and of archived jobs.

use rmpv::Value;

use super::{Change, Conversion, set, take};

const fn removed(format: u32, of: &'static str) -> Conversion {
    Conversion { format, of, change: Change::Remove }
}

pub(super) const CONVERSIONS: &[Conversion] = &[
    // `convert_from_format_7` in `format12/ledger/format7.rs` takes this from the original task, and ends every trial.
    removed(8, "RecomputeTarget.disowned"),
    removed(8, "Task.company"),
    removed(8, "Shortage.idle_waits"),
    removed(8, "TaskRestarts.own_evictions"),
    // What a restarted parent was matched to its children by. `format13/ledger/upgrade.rs` gives it a new try instead.
    removed(13, "Job.sharers"),
    removed(13, "Job.transcripts"),
    removed(13, "Job.lookalikes"),
    removed(13, "Job.guesses"),
    removed(13, "Job.forgotten_count"),
    removed(13, "Job.kept_orphan_bytes"),
    removed(13, "Task.first_spawned_by"),
    removed(13, "Task.cause"),
    removed(13, "Task.birth_order"),
    removed(13, "Task.spawn_count"),
    removed(13, "Task.disowned"),
    removed(13, "Task.cancelled"),
    removed(13, "Task.has_seen_cancel"),
    removed(13, "Task.seen_cancels"),
    removed(13, "Task.is_replaced"),
    removed(13, "Task.forgotten_before"),
    removed(13, "TaskRestarts.orphans"),
    removed(13, "TaskRestarts.wasted"),
    removed(13, "TaskRestarts.given_ended"),
    removed(13, "TaskRestarts.diverged_in"),
    removed(13, "TaskRestarts.is_doubtful"),
    removed(13, "TaskRestarts.is_orphan"),
    Conversion { format: 13, of: "Job.renewals", change: Change::Edit(summarize_renewals) },
    Conversion { format: 13, of: "Job.renewals", change: Change::Rename("inherited") },
    // Only earlier formats' rules used these.
    removed(13, "ShardState.format"),
    removed(13, "Ledger.rules"),
    removed(13, "Shortage.waiting_since"),
    // Timers are in their parents' markers now. `ledger/upgrade.rs` wakes those that were waiting for one.
    removed(14, "Job.timers"),
    removed(14, "Task.running_timers"),
];

/// Keeps what clients have been told: that their cancels hold, and that the forgotten tasks were cancelled.
fn summarize_renewals(renewals: &mut Value) {
    let has_cancelled_step =
        take(renewals, "cancelled").as_array().is_some_and(|it| !it.is_empty());
    let forgotten = take(renewals, "forgotten");
    let keys = forgotten.as_map().into_iter().flatten().map(|(key, _)| key.clone());
    *renewals = Value::Map(Vec::new());
    set(renewals, "has_cancelled_step", has_cancelled_step);
    set(renewals, "forgotten", Vec::from_iter(keys));
}
