//! Has lost results computed again, as soon as a task that needs one finds it missing. If that cannot
//! bring them back, it has an ancestor make a fresh start.

use std::time::Duration;

use kiln_ledger::{Job, Ledger, LedgerCommand, Recomputations};
use kiln_protocol::{Liveness, MAX_MISSING, MissingPacks, Recompute, Recovery};
use kiln_types::{AttemptId, NodeId, Outcome, TaskId, WriterId};

use super::{AfterCommit, Proposals};

/// For this long after packs have been put back, nodes may go on reporting them missing.
const STALE_REPORTS_LAST: Duration = Duration::from_secs(10);
/// How many attempts, of a minute each, a recomputation may spend waiting for that of an ancestor.
const MAX_WAITS_FOR_ANCESTOR: u32 = 6;

/// Says what is being done about each lost result, and starts to compute it again if need be.
pub(super) fn recover_all(
    ledger: &Ledger,
    proposals: &mut Proposals,
    call: &Recompute,
) -> Vec<Recovery> {
    let recover = |missing: &MissingPacks| {
        let Some(job) = ledger.job(call.asker.job) else { return Recovery::None };
        // If a holder of the packs is up, they are not lost. It is only slow, or the asker is at fault.
        let is_up =
            |&id: &NodeId| ledger.roster().member(id).is_some_and(|it| it.liveness == Liveness::Up);
        let (writer, is_lost) = (missing.writer, !missing.silent.iter().any(is_up));
        let is_due = is_lost || call.stuck_attempt.is_some();
        match (recompute(job, proposals, call.asker, writer, is_due), call.stuck_attempt) {
            // This repeats much more work, so it waits until the holders have had time to reboot.
            (None | Some(Recovery::Failed(_)), Some(number))
                if is_lost && job.fresh_start_for(call.asker, writer).is_some() =>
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

/// Starts a recomputation if one `is_due`. Returns `None` if there can be none.
fn recompute(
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
