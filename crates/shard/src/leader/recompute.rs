//! Has lost results computed again, as soon as a task that needs one finds it missing.

use std::time::Duration;

use kiln_ledger::{Ledger, LedgerCommand, Recomputations};
use kiln_protocol::{Liveness, MAX_MISSING, MissingPacks, Recompute, Recovery};
use kiln_types::{NodeId, Outcome, TaskId};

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
    let missing = call.missing.iter().take(MAX_MISSING);
    missing.map(|missing| recover(ledger, proposals, call.asker, missing)).collect()
}

fn lineage(ledger: &Ledger, task: TaskId) -> impl Iterator<Item = TaskId> {
    std::iter::successors(Some(task), |&it| ledger.task(it)?.parent)
}

/// Whether `asker` has long waited for what the recomputation of `original` may never write, because
/// that waits for `asker` in turn. Only an ancestor can both give a task data and need its result.
fn may_be_waited_for(ledger: &Ledger, asker: TaskId, original: TaskId) -> bool {
    let mut repeated = lineage(ledger, asker).filter_map(|it| ledger.task(it)?.recomputes.as_ref());
    ledger.task(asker).is_some_and(|it| it.attempts > MAX_WAITS_FOR_ANCESTOR)
        && repeated.any(|it| lineage(ledger, it.task).any(|it| it == original))
}

fn recover(
    ledger: &Ledger,
    proposals: &mut Proposals,
    asker: TaskId,
    missing: &MissingPacks,
) -> Recovery {
    let MissingPacks { writer, silent } = missing;
    let (Some(job), Some(Recomputations { original, spec, last, next })) =
        (ledger.job(asker.job), ledger.recomputations(asker.job, *writer))
    else {
        return Recovery::None;
    };
    if let Some((id, last)) = last {
        let since_end = job.activity.since_end_of(last, proposals.unix_us());
        match last.outcome() {
            // The asker is the recomputation or is below it, and so would wait for itself.
            None if lineage(ledger, asker).any(|it| it == id) => return Recovery::None,
            None if may_be_waited_for(ledger, asker, original) => return Recovery::None,
            None => return Recovery::Pending,
            Some(Outcome::Failed(failure)) if next.is_none() => {
                let (name, message) = (&spec.entrypoint, &failure.message);
                let reason = format!("`{name}` made it, and running that again failed: {message}");
                return Recovery::Failed(reason.chars().take(500).collect());
            }
            Some(Outcome::Succeeded(_)) if since_end < STALE_REPORTS_LAST => {
                return Recovery::Restored;
            }
            Some(_) => {}
        }
    }
    // If a holder of the packs is up, they are not lost. It is only slow, or the asker is at fault.
    let is_up =
        |&id: &NodeId| ledger.roster().member(id).is_some_and(|it| it.liveness == Liveness::Up);
    let Some(task) = next.filter(|_| !silent.iter().any(is_up)) else { return Recovery::None };
    tracing::warn!(%task, entrypoint = spec.entrypoint, "a result is lost; computing it again");
    proposals
        .propose(vec![LedgerCommand::Recompute { task, writer: *writer }], AfterCommit::Nothing);
    Recovery::Pending
}
