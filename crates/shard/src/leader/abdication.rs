//! When a leader should pass its shard on: its node is slow, or leads more shards than another.

use std::time::Duration;

use kiln_types::{NodeInfo, ShardId};
use tokio::time::Instant;

use super::Leader;
use crate::state::State;

const CONSIDER_EVERY: Duration = Duration::from_millis(250);
/// Every node must reconnect after a handover, so one that failed is not tried again in a hurry.
const RETRY_AFTER: Duration = Duration::from_secs(10);
/// Leaders are spread only once none has changed for this long.
const SETTLE: Duration = Duration::from_secs(10);
/// Each shard waits this much longer than the last, so that it sees the last one's move first.
const STAGGER: Duration = Duration::from_secs(1);

pub(super) struct Abdication {
    next_look: Instant,
    /// The leader of each shard, and since when.
    leaders: (Vec<Option<kiln_protocol::Leader>>, Instant),
    was_slow: bool,
}

impl Abdication {
    pub(super) fn new() -> Self {
        let now = Instant::now();
        Self { next_look: now, leaders: (Vec::new(), now), was_slow: false }
    }
}

impl Leader {
    pub(super) fn consider_abdicating(&mut self, state: &State, now: Instant) {
        let this = &mut self.abdication;
        if now < this.next_look {
            return;
        }
        this.next_look = now + CONSIDER_EVERY;
        let shards = ShardId::all(self.leaders.shard_count());
        let leaders: Vec<_> = shards.map(|shard| *self.leaders.watch(shard).borrow()).collect();
        if leaders != this.leaders.0 {
            this.leaders = (leaders, now);
        }
        let roster = state.ledger.roster();
        let leads = |info: &&NodeInfo| {
            this.leaders.0.iter().flatten().filter(|it| it.address == info.node.address).count()
        };
        let infos = roster.members().map(|member| &member.info);
        let leading: Vec<_> = infos.flat_map(|it| std::iter::repeat_n(it, leads(&it))).collect();
        let Some(&me) = leading.iter().find(|it| it.node.address == self.me.address) else {
            return;
        };
        let farm = &self.dispatch.placement.farm;
        let is_slow = farm.is_slow(me.node.id);
        let stays_slow = std::mem::replace(&mut this.was_slow, is_slow) && is_slow;
        let is_settled = now > this.leaders.1 + SETTLE + STAGGER * self.shard.0.into();

        let heirs = self.reign.heirs().into_iter().filter(|&heir| farm.is_sound(heir));
        let heirs = heirs.filter_map(|heir| roster.member(heir));
        let heirs = heirs.map(|member| (burden(&member.info, me, &leading), member.info.node.id));
        let Some((least, heir)) = heirs.min() else { return };
        if stays_slow || is_settled && least < burden(me, me, &leading) {
            tracing::info!(shard = %self.shard, is_slow, "handing the shard over");
            self.abdication.next_look = now + RETRY_AFTER;
            let reign = self.reign();
            tokio::spawn(async move { reign.hand_over(&[heir]).await });
        }
    }
}

/// How many *other* shards are led on `host`'s machine, and on `host` itself. `leading` has a node
/// for each shard, and `me` leads this one. A move to a lesser burden always evens things out.
fn burden(host: &NodeInfo, me: &NodeInfo, leading: &[&NodeInfo]) -> (usize, usize) {
    let others = |is_near: &dyn Fn(&NodeInfo) -> bool| {
        leading.iter().filter(|it| is_near(it)).count() - usize::from(is_near(me))
    };
    (others(&|it| it.machine == host.machine), others(&|it| it.node.id == host.node.id))
}
