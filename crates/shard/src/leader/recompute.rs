//! Has lost results computed again, as soon as a task that needs one finds it missing.

use std::time::Duration;

use kiln_ledger::{Ledger, LedgerCommand, Recomputations};
use kiln_protocol::{Liveness, MAX_MISSING, MissingPacks, Recompute, Recovery};
use kiln_types::{NodeId, Outcome, TaskId};

use super::{AfterCommit, Proposals};

/// For this long after packs have been put back, nodes may go on reporting them missing.
const STALE_REPORTS_LAST: Duration = Duration::from_secs(10);

/// Says what is being done about each lost result, and starts to compute it again if need be.
pub(super) fn recover_all(
    ledger: &Ledger,
    proposals: &mut Proposals,
    call: &Recompute,
) -> Vec<Recovery> {
    let missing = call.missing.iter().take(MAX_MISSING);
    missing.map(|missing| recover(ledger, proposals, call.asker, missing)).collect()
}

fn recover(
    ledger: &Ledger,
    proposals: &mut Proposals,
    asker: TaskId,
    missing: &MissingPacks,
) -> Recovery {
    let MissingPacks { writer, silent } = missing;
    let (Some(job), Some(Recomputations { spec, last, next })) =
        (ledger.job(asker.job), ledger.recomputations(asker.job, *writer))
    else {
        return Recovery::None;
    };
    if let Some((id, last)) = last {
        let mut lineage = std::iter::successors(Some(asker), |&it| ledger.task(it)?.parent);
        let since_end = job.activity.since_end_of(last, proposals.unix_us());
        match last.outcome() {
            // The asker is the recomputation or is below it, and so would wait for itself.
            None if lineage.any(|it| it == id) => return Recovery::None,
            None => return Recovery::Pending,
            Some(Outcome::Failed(failure)) => {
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
