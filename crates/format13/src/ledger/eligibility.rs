//! Which tasks the cluster can run. One that it can run no longer fails as its spawn would have.

use crate::ledger::{Ledger, Roster};
use crate::types::{Failure, NodeInfo, NodeRef, Options, PoolShape, Refusal};
use crate::{net::pool_of, protocol::Liveness};
impl Roster {
    /// Refuses a task that no member or pool could run. Members that are down and pools that are
    /// empty count, because the task can wait for them.
    pub fn check_eligible(&self, options: &Options) -> Result<(), Refusal> {
        // Two tasks that each had one of two seats could wait for each other.
        if options.seats().nth(1).is_some() {
            return Err(Refusal::SeveralLimits);
        }
        let (labels, memory_bytes) = (&options.labels, options.limits.memory_bytes);
        let pools = self.pools().values().filter(|it| it.suits(labels, 0));
        let members =
            self.members().filter(|it| it.info.suits(labels, 0) && self.may_serve(&it.info));
        let mut largest = None;
        for offered in pools.map(|it| it.memory_bytes).chain(members.map(|it| it.info.memory_bytes))
        {
            if offered >= memory_bytes {
                return Ok(());
            }
            largest = largest.max(Some(offered));
        }
        Err(match largest {
            Some(largest_bytes) => Refusal::NoNodeWithMemory { memory_bytes, largest_bytes },
            None => Refusal::NoNodeWithLabels { labels: labels.clone() },
        })
    }

    /// Whether this member suits some task that no other member or pool does.
    pub fn is_last_of_its_kind(&self, info: &NodeInfo) -> bool {
        let (labels, memory_bytes) = (&info.labels, info.memory_bytes);
        let mut others = self.members().filter(|it| it.info.node.id != info.node.id);
        info.slots > 0
            && self.may_serve(info)
            && !self.pools().values().any(|it| it.suits(labels, memory_bytes))
            && !others.any(|it| it.info.suits(labels, memory_bytes) && self.may_serve(&it.info))
    }

    /// The nodes of a pool that has been removed are revoked, so no task may wait for them.
    pub fn may_serve(&self, info: &NodeInfo) -> bool {
        pool_of(&info.name).is_none_or(|pool| self.pools().contains_key(pool))
    }
}

impl Ledger {
    /// Whether `node` is transient and down, and no job could fail for its being forgotten. A live
    /// job may yet spawn a task that only the last node of some kind suits.
    pub fn may_forget(&self, node: NodeRef) -> bool {
        self.roster.current(node).is_some_and(|member| {
            member.info.is_transient
                && member.liveness != Liveness::Up
                && (!self.roster.is_last_of_its_kind(&member.info)
                    || self.unfinished_jobs().next().is_none())
        })
    }

    pub(crate) fn forget_transient(&mut self, node: NodeRef) {
        if self.may_forget(node) {
            self.roster.forget(node.id);
        }
    }

    pub(crate) fn set_pool(&mut self, name: String, shape: Option<PoolShape>, version: u64) {
        if version == self.roster.pools_version() && self.roster.set_pool(name, shape).is_some() {
            self.refuse_unplaceable();
        }
    }

    /// Promise 5: no accepted task waits for a node that will never come. Call this when a member
    /// or a pool leaves, or offers less than it did. It looks at every unfinished task.
    pub(crate) fn refuse_unplaceable(&mut self) {
        let refusal = |options: &Options| {
            self.roster.check_eligible(options).err().filter(|_| !options.is_for_client())
        };
        let tasks = self.unfinished_jobs().flat_map(|job| {
            job.tasks.scan_where(|page| page.open_options.iter().any(|it| refusal(it).is_some()))
        });
        let mut refused: Vec<_> = tasks
            .filter(|it| it.outcome().is_none())
            .filter_map(|it| Some((it.position, it.id, refusal(&it.spec.options)?)))
            .collect();
        refused.sort_by_key(|&(position, id, _)| (id.job, position));
        for (_, id, refusal) in refused {
            self.end(id, Failure::from(refusal).into());
        }
    }
}
