//! Whether a farm of two racks would keep what it has confirmed, if it lost either rack now.

use super::{
    Model, Rule,
    log::{Ids, Log, Members},
    state::State,
};
use crate::rule::majority_domain;

impl State {
    /// Whether neither rack has most of `voters`, if there are two.
    pub fn is_spread(&self, voters: Ids) -> bool {
        let racks = |second: Ids| Vec::from_iter(voters.iter().map(|id| second.has(id)));
        self.second_rack.and_then(|second| majority_domain(&racks(second))).is_none()
    }

    /// A forced recovery starts from the longest log that is left, so that log must have it all.
    pub fn outlives_either_rack(&self, model: &Model) -> bool {
        let Some(second) = self.second_rack else { return true };
        let confirmed = self.confirmed(model);
        [false, true].into_iter().all(|is_second| {
            let all = Ids::first(self.counts.replicas.into());
            let logs = all.iter().filter(|&id| second.has(id) == is_second);
            let longest = logs.map(|id| self.replicas[id].log).max_by_key(Log::last);
            longest.unwrap_or_default().starts_with(&confirmed)
        })
    }

    /// The committed log, up to the last entry that stands for a command too. Every entry does,
    /// unless its leader would have held commands back.
    fn confirmed(&self, model: &Model) -> Log {
        let takes_commands = |Members { old, new, .. }| {
            self.is_spread(old) && self.is_spread(new) || !model.has(Rule::HoldingCommands)
        };
        let last = self.committed.entries().iter().rposition(|it| takes_commands(it.members));
        self.committed.prefix(last.map_or(0, |index| index as u8 + 1))
    }
}
