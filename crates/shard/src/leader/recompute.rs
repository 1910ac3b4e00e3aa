//! Has lost results computed again, as soon as a task that needs one finds it missing. If that cannot
//! bring them back, it has an ancestor make a fresh start.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kiln_ledger::{Job, Ledger, LedgerCommand, Recomputations};
use kiln_protocol::{Liveness, MAX_MISSING, MissingPacks, Recompute, Recovery};
use kiln_types::{AttemptId, JobId, NodeId, Outcome, TaskId, WriterId};

use super::{AfterCommit, Proposals};

/// For this long after packs have been put back, nodes may go on reporting them missing.
const STALE_REPORTS_LAST: Duration = Duration::from_secs(10);
/// How many attempts, of a minute each, a recomputation may spend waiting for that of an ancestor.
const MAX_WAITS_FOR_ANCESTOR: u32 = 6;
/// How long a recomputation may queue for a seat, if a task that waits for it has one of the same limit.
const LONGEST_WAIT_FOR_A_HELD_SEAT: Duration = Duration::from_secs(20);

/// For each live job, the writers whose packs it has been held up for under this leader. A task that
/// is held up keeps asking, so a new leader soon knows them again.
#[derive(Default)]
pub(super) struct MissedWriters(BTreeMap<JobId, BTreeSet<WriterId>>);

impl MissedWriters {
    /// Notes what the call misses, and returns whether its job is held up. It is not if the asker
    /// belongs to a recomputation that `lost_results.rs` began, and whose result no task has missed.
    fn note(&mut self, ledger: &Ledger, call: &Recompute) -> bool {
        let Some(job) = ledger.job(call.asker.job) else { return false };
        if !self.0.contains_key(&call.asker.job) {
            self.0.retain(|&id, _| ledger.job(id).is_some_and(|it| it.outcome().is_none()));
        }
        let missed = self.0.entry(call.asker.job).or_default();
        let repeated = job.lineage(call.asker).find_map(|it| job.tasks[&it].recomputes.as_ref());
        let is_held_up = repeated.is_none_or(|it| missed.contains(&it.writer));
        if is_held_up {
            let writers = call.missing.iter().take(MAX_MISSING).map(|it| it.writer);
            missed.extend(writers.filter(|&it| job.recomputations(it).is_some()));
        }
        is_held_up
    }
}

/// Says what is being done about each lost result, and starts to compute it again if need be.
pub(super) fn recover_all(
    ledger: &Ledger,
    proposals: &mut Proposals,
    missed: &mut MissedWriters,
    call: &Recompute,
) -> Vec<Recovery> {
    let is_held_up = missed.note(ledger, call);
    let recover = |missing: &MissingPacks| {
        let Some(job) = ledger.job(call.asker.job) else { return Recovery::None };
        // If a holder of the packs is up, they are not lost. It is only slow, or the asker is at fault.
        let is_up =
            |&id: &NodeId| ledger.roster().member(id).is_some_and(|it| it.liveness == Liveness::Up);
        let (writer, is_lost) = (missing.writer, !missing.silent.iter().any(is_up));
        let is_due = is_lost || call.stuck_attempt.is_some();
        match (recompute(ledger, job, proposals, call.asker, writer, is_due), call.stuck_attempt) {
            // This repeats much more work, so it waits until the holders have had time to reboot.
            (None | Some(Recovery::Failed(_)), Some(number))
                if is_lost && is_held_up && job.fresh_start_for(call.asker, writer).is_some() =>
            {
                let needer = AttemptId { task: call.asker, number };
                tracing::warn!(%needer, "lost data cannot be put back; making a fresh start");
                let command = LedgerCommand::StartAfresh { needer, writer };
                proposals.propose(vec![command], AfterCommit::Nothing);
                Recovery::Pending
            }
            (recovery, _) => recovery.unwrap_or(Recovery::None),
        }
    };
    call.missing.iter().take(MAX_MISSING).map(recover).collect()
}

/// Whether `asker` has long waited for what the recomputation of `original` may never write, because
/// that waits for `asker` in turn. Only an ancestor can both give a task data and need its result.
fn may_be_waited_for(job: &Job, asker: TaskId, original: TaskId) -> bool {
    let mut repeated = job.lineage(asker).filter_map(|it| job.tasks[&it].recomputes.as_ref());
    job.tasks.get(&asker).is_some_and(|it| it.attempts > MAX_WAITS_FOR_ANCESTOR)
        && repeated.any(|it| job.lineage(it.task).any(|it| it == original))
}

/// Whether the recomputation `id` has long queued for a seat that may be the very one which `asker` keeps taken.
fn may_wait_for_askers_seat(
    ledger: &Ledger,
    job: &Job,
    id: TaskId,
    asker: TaskId,
    unix_us: u64,
) -> bool {
    let Some(limit) = ledger.seats().awaited_by(id) else { return false };
    let waited = Duration::from(job.activity.age(unix_us) - job.tasks[&id].history.spawned);
    waited >= LONGEST_WAIT_FOR_A_HELD_SEAT
        && job.lineage(asker).any(|it| job.tasks[&it].spec.options.seat() == Some(limit))
}

/// Starts a recomputation if one `is_due`. Returns `None` if there can be none.
fn recompute(
    ledger: &Ledger,
    job: &Job,
    proposals: &mut Proposals,
    asker: TaskId,
    writer: WriterId,
    is_due: bool,
) -> Option<Recovery> {
    let Recomputations { original, spec, last, next } = job.recomputations(writer)?;
    if let Some((id, last)) = last {
        let since_end = job.activity.since_end_of(last, proposals.unix_us());
        match last.outcome() {
            // The asker is the recomputation or is below it, and so would wait for itself.
            None if job.lineage(asker).any(|it| it == id) => return Some(Recovery::None),
            None if may_be_waited_for(job, asker, original) => return None,
            None if may_wait_for_askers_seat(ledger, job, id, asker, proposals.unix_us()) => {
                return None;
            }
            None => return Some(Recovery::Pending),
            Some(Outcome::Failed(failure)) if next.is_none() => {
                let (name, message) = (&spec.entrypoint, &failure.message);
                let reason = format!("`{name}` made it, and running that again failed: {message}");
                return Some(Recovery::Failed(reason.chars().take(500).collect()));
            }
            Some(Outcome::Succeeded(_)) if since_end < STALE_REPORTS_LAST => {
                return Some(Recovery::Restored);
            }
            Some(_) => {}
        }
    }
    let task = next.filter(|_| is_due)?;
    tracing::warn!(%task, entrypoint = spec.entrypoint, "a result is lost; computing it again");
    proposals.propose(vec![LedgerCommand::Recompute { task, writer }], AfterCommit::Nothing);
    Some(Recovery::Pending)
}
