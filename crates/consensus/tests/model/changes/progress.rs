//! Whether a shard whose disks are all sound would carry on if it lost power now.

use super::{
    Model,
    log::{Id, Ids, Log},
    state::{Disk, State},
};
use crate::rule::must_resign;

impl State {
    /// Any one that the shard should be able to do without dies. The rest restart, with or without their leaders.
    pub fn outlives_power_loss(&self, model: &Model) -> bool {
        let all = Ids::first(self.counts.replicas.into());
        let rests = all.iter().filter(|&id| self.is_spare(id)).map(|id| all.without(id));
        rests.chain([all]).all(|up| {
            [false, true].into_iter().all(|spares_leaders| {
                let mut state = self.clone();
                for it in &mut state.replicas {
                    let stays = spares_leaders && !must_resign(&it.log.members().sets());
                    it.leading = it.leading.filter(|_| stays && it.log == self.longest(up));
                }
                state.has_learner_ahead(up) || state.elect_after_restart(up, model).is_some()
            })
        })
    }

    fn longest(&self, among: Ids) -> Log {
        among.iter().map(|id| self.replicas[id].log).max_by_key(Log::last).unwrap_or_default()
    }

    /// Whether a learner that some voter counts on has a longer log than any voter. It then votes for
    /// nobody and does not campaign, so plain Raft can be stuck too.
    fn has_learner_ahead(&self, up: Ids) -> bool {
        let voters = |id: Id| self.replicas[id].log.members().voters();
        let mut ahead = up.iter().filter(|&id| self.replicas[id].log == self.longest(up));
        ahead.all(|id| !voters(id).has(id) && up.iter().any(|other| voters(other).has(id)))
    }

    /// Nobody can do without one of an odd number of voters. Nor can Kiln, for one commit, do without
    /// a replica that is about to join them or has just left them: see `docs/known-issues.md`.
    fn is_spare(&self, id: Id) -> bool {
        let others = Ids::first(self.counts.replicas.into()).without(id);
        let newest = self.longest(others).members();
        let is_on_threshold = newest.learners.has(id) && !newest.is_provisional;
        let can_spare =
            |voters: Ids| matches!(voters.len(), 4 | 6) || !(voters.has(id) || is_on_threshold);
        can_spare(newest.old) && can_spare(newest.new)
    }

    fn elect_after_restart(mut self, up: Ids, model: &Model) -> Option<()> {
        let has_log = |id: &Id| matches!(self.replicas[*id].disk, Disk::Running | Disk::Asking);
        let holders = up.iter().filter(has_log).fold(Ids::default(), Ids::with);
        holders.iter().try_for_each(|id| self.recover(id, up, model))?;
        let model = Model { elections: u8::MAX, ..*model };
        holders.iter().find_map(|candidate| {
            let members = self.replicas[candidate].log.members();
            let mut quorums = Ids(members.voters().0 & holders.0)
                .subsets()
                .filter(|it| it.has(candidate) && members.has_quorum(|id| it.has(id)));
            quorums.find_map(|voters| self.clone().elect(candidate, voters, &model))
        })
    }
}
