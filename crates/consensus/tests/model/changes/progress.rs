//! Whether a shard whose disks are all sound would carry on if it lost power now.

use super::{
    Model,
    log::{Id, Ids},
    state::{Disk, State},
};

impl State {
    /// All restart, but for any one that the shard should be able to do without.
    pub fn outlives_power_loss(&self, model: &Model) -> bool {
        let all = Ids::first(self.counts.replicas.into());
        let rests = all.iter().filter(|&id| self.is_spare(id)).map(|id| all.without(id));
        rests.chain([all]).all(|up| self.clone().elect_after_restart(up, model).is_some())
    }

    /// Nobody can do without one of an odd number of voters. Nor can Kiln, for one commit, do without
    /// a replica that is about to join them or has just left them: see `docs/known-issues.md`.
    fn is_spare(&self, id: Id) -> bool {
        let others = Ids::first(self.counts.replicas.into()).without(id);
        let logs = others.iter().map(|it| &self.replicas[it].log);
        let newest = logs.max_by_key(|it| it.last()).map(|it| it.members()).unwrap_or_default();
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
