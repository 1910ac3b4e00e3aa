//! A task that no member of the cluster could run any more fails as its spawn would have.

use crate::types::Failure;

use crate::ledger::Ledger;

impl Ledger {
    /// Promise 5: no accepted task waits for a node that will never come. Call this when a member
    /// leaves, or offers less than it did. It looks at every unfinished task.
    pub(crate) fn refuse_unplaceable(&mut self) {
        let tasks = self.unfinished_jobs().flat_map(|job| &job.tasks);
        let refused: Vec<_> = tasks
            .filter(|(_, it)| it.outcome().is_none())
            .filter_map(|(&id, it)| Some((id, self.roster.check_eligible(&it.spec.options).err()?)))
            .collect();
        for (id, refusal) in refused {
            self.end(id, Failure::from(refusal).into());
        }
    }
}
