//! Offers each place that comes free to one shard, so that shards with backlogs do not all fill it.
//!
//! A place is a slot, or room in the queue for one. It goes back to the shard whose attempt freed it,
//! unless a rival draws it. The lighter the rival's next task, the better its chance. So fair shares even
//! out across shards with no hub, and bids that are a little stale move no more places than they should.
//!
//! An offer decides only what the node reports. It takes any start that it is sent.

use std::time::Duration;

use kiln_protocol::session::{FairShareRank, NodeLoad};
use kiln_types::ShardId;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IteratorRandom};
use tokio::time::Instant;

/// A shard that leaves an offer unanswered for this long is taken to have declined it.
const LAPSES_AFTER: Duration = Duration::from_secs(1);
/// What one slot adds to [`FairShareRank::user_load`], at the usual weight.
const LOAD_PER_SLOT: f64 = 1_000.0;

pub(crate) struct Offers {
    /// Indexed by shard.
    bidders: Vec<Bidder>,
    /// The places that are offered to nobody, and that every shard is told of. It is `None` while at
    /// most one shard has a backlog, since all places are then open.
    open: Option<u32>,
    rng: SmallRng,
}

#[derive(Clone, Copy)]
struct Bidder {
    has_backlog: bool,
    /// The rank of its next task, unless it has declined an offer since it last bid.
    bid: Option<FairShareRank>,
    offered: u32,
    /// Since when it has had places on offer, and has used none.
    unanswered_since: Instant,
}

impl Offers {
    pub(crate) fn new(shard_count: u16, seed: u64) -> Self {
        let unanswered_since = Instant::now();
        let bidder = Bidder { has_backlog: false, bid: None, offered: 0, unanswered_since };
        Self {
            bidders: vec![bidder; shard_count.into()],
            open: None,
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    pub(crate) fn has_backlog(&self, shard: ShardId) -> bool {
        self.bidders[usize::from(shard.0)].has_backlog
    }

    /// `None` means that the shard has no backlog, or no session.
    pub(crate) fn set_bid(&mut self, shard: ShardId, bid: Option<FairShareRank>) {
        let bidder = &mut self.bidders[usize::from(shard.0)];
        (bidder.has_backlog, bidder.bid) = (bid.is_some(), bid);
        if bid.is_none() {
            bidder.offered = 0;
        }
    }

    /// The shard keeps only the places for the `coming` starts that it has decided on.
    pub(crate) fn decline(&mut self, shard: ShardId, coming: u64) {
        let bidder = &mut self.bidders[usize::from(shard.0)];
        (bidder.bid, bidder.offered) = (None, coming.min(bidder.offered.into()) as u32);
    }

    /// A start takes up one of its shard's places. Its rank is also fresher than the shard's bid.
    pub(crate) fn on_start(&mut self, shard: ShardId, rank: FairShareRank) {
        let bidder = &mut self.bidders[usize::from(shard.0)];
        if bidder.offered > 0 {
            bidder.offered -= 1;
            (bidder.bid, bidder.unanswered_since) = (bidder.bid.and(Some(rank)), Instant::now());
        }
    }

    /// A leader that is paused or cut off must not keep slots from the others.
    pub(crate) fn withdraw_unanswered(&mut self) {
        for bidder in self.bidders.iter_mut().filter(|it| it.offered > 0) {
            if bidder.unanswered_since.elapsed() > LAPSES_AFTER {
                (bidder.bid, bidder.offered) = (None, 0);
            }
        }
    }

    /// Makes or withdraws offers until they match the places that the node has, which `room` counts.
    pub(crate) fn settle(&mut self, room: impl FnOnce() -> u32, freed_by: Option<ShardId>) {
        if self.bidders.iter().filter(|it| it.has_backlog).count() < 2 {
            if self.open.take().is_some() {
                self.bidders.iter_mut().for_each(|it| it.offered = 0);
            }
            return;
        }
        let mut left = room();
        for bidder in &mut self.bidders {
            bidder.offered = bidder.offered.min(left);
            left -= bidder.offered;
        }
        // Places that the bidders have seen and have not taken stay open.
        let open = self.open.unwrap_or(left);
        while left > open
            && let Some(index) = self.draw(freed_by)
        {
            let bidder = &mut self.bidders[index];
            if bidder.offered == 0 {
                bidder.unanswered_since = Instant::now();
            }
            bidder.offered += 1;
            left -= 1;
        }
        self.open = Some(left);
    }

    /// Picks the shard that is offered the next place.
    fn draw(&mut self, freed_by: Option<ShardId>) -> Option<usize> {
        let bids = self.bidders.iter().enumerate().filter_map(|(index, it)| Some((index, it.bid?)));
        let freer = bids.clone().find(|&(index, _)| freed_by == Some(ShardId(index as u16)));
        let (holder, held) = freer.or_else(|| bids.clone().choose(&mut self.rng))?;
        let rival = bids.filter(|&(index, _)| index != holder).choose(&mut self.rng);
        let winner = rival.filter(|(_, bid)| self.rng.random_bool(chance_to_take(bid, &held)));
        Some(winner.map_or(holder, |(index, _)| index))
    }

    /// How many places are kept from `shard`.
    pub(crate) fn kept_from(&self, shard: ShardId) -> i32 {
        self.others(shard).map(|it| it.offered as i32).sum()
    }

    /// The node's `load`, as `shard` is to see it. A slot that is offered to another counts as that
    /// one's already, so a task that could preempt there need not wait for an offer.
    pub(crate) fn as_seen_by(&self, shard: ShardId, load: NodeLoad) -> NodeLoad {
        let free_slots = load.free.max(0) as u32;
        let claims =
            self.others(shard).filter_map(|it| Some((it.bid?, it.offered.min(free_slots))));
        let claims = claims.filter(|&(_, slots)| slots > 0).chain(load.heaviest);
        NodeLoad {
            free: load.free - self.kept_from(shard),
            heaviest: claims.max_by_key(|(rank, _)| rank.sort_key()),
            is_offer: self.bidders[usize::from(shard.0)].offered > 0,
            ..load
        }
    }

    /// The other shards that may have places on offer.
    fn others(&self, shard: ShardId) -> impl Iterator<Item = &Bidder> {
        let all = self.bidders.iter().enumerate().take_while(|_| self.open.is_some());
        all.filter(move |&(index, _)| index != usize::from(shard.0)).map(|(_, it)| it)
    }
}

/// The chance that a shard which bids `rival` takes a place from one which bids `holder`. It is the
/// part by which the rival is lighter, with one slot added, so that equals take turns.
///
/// Both are counted in the holder's slots. Users who have their shares then lose equally many places
/// to each other, although the one with more weight frees more.
fn chance_to_take(rival: &FairShareRank, holder: &FairShareRank) -> f64 {
    if rival.priority != holder.priority {
        return f64::from(rival.priority > holder.priority);
    }
    if rival.user == holder.user && rival.job_priority != holder.job_priority {
        return f64::from(rival.job_priority > holder.job_priority);
    }
    let slots = |rank: &FairShareRank| match rival.user == holder.user {
        true => f64::from(rank.job_load),
        false => rank.user_load as f64 * f64::from(holder.user_weight) / LOAD_PER_SLOT,
    };
    ((slots(holder) - slots(rival) + 1.0) / slots(holder).max(1.0)).clamp(0.0, 1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: ShardId = ShardId(0);
    const B: ShardId = ShardId(1);

    fn rank(user: u64, slots: u32) -> FairShareRank {
        let user_load = 1_000 * u64::from(slots);
        FairShareRank { user, user_load, user_weight: 1, job_load: slots, ..Default::default() }
    }

    /// A full node with a light bid from A and a heavy one from B, where A has just freed a slot.
    fn offering_to_a() -> Offers {
        let mut offers = Offers::new(2, 0);
        offers.set_bid(A, Some(rank(1, 10)));
        offers.set_bid(B, Some(rank(2, 100)));
        offers.settle(|| 0, None);
        assert_eq!(free_slots_seen(&mut offers), [1, 0]);
        offers
    }

    fn free_slots_seen(offers: &mut Offers) -> [i32; 2] {
        offers.settle(|| 1, Some(A));
        [A, B].map(|it| offers.as_seen_by(it, NodeLoad { free: 1, ..NodeLoad::default() }).free)
    }

    #[test]
    fn a_declined_slot_goes_to_the_next_bidder_and_then_to_all() {
        let offers = &mut offering_to_a();
        offers.decline(A, 1);
        assert_eq!(free_slots_seen(offers), [1, 0], "a start for it is on its way");
        offers.decline(A, 0);
        assert_eq!(free_slots_seen(offers), [0, 1]);
        offers.decline(B, 0);
        assert_eq!(free_slots_seen(offers), [1, 1]);
        offers.set_bid(A, Some(rank(1, 10)));
        assert_eq!(free_slots_seen(offers), [1, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_leader_loses_its_offer() {
        let offers = &mut offering_to_a();
        offers.withdraw_unanswered();
        assert_eq!(free_slots_seen(offers), [1, 0]);
        tokio::time::sleep(2 * LAPSES_AFTER).await;
        offers.withdraw_unanswered();
        assert_eq!(free_slots_seen(offers), [0, 1]);
    }

    #[test]
    fn an_offered_slot_can_be_preempted() {
        let load = offering_to_a().as_seen_by(B, NodeLoad { free: 1, ..NodeLoad::default() });
        assert_eq!(load.heaviest, Some((rank(1, 10), 1)));
    }

    #[test]
    fn users_who_have_their_shares_lose_equally_many_places_whatever_their_weights() {
        let (light, heavy) = (rank(1, 8), FairShareRank { user_weight: 4, ..rank(2, 8) });
        assert_eq!(32.0 * chance_to_take(&light, &heavy), 8.0 * chance_to_take(&heavy, &light));
    }

    #[test]
    fn places_move_towards_the_lighter_and_equals_take_turns() {
        assert_eq!(chance_to_take(&rank(1, 1), &rank(2, 1)), 1.0);
        assert_eq!(chance_to_take(&rank(1, 100), &rank(2, 100)), 0.01);
        assert_eq!(chance_to_take(&rank(1, 51), &rank(2, 100)), 0.5);
        assert_eq!(chance_to_take(&rank(1, 101), &rank(2, 100)), 0.0);
        let (urgent, new_job) = (
            FairShareRank { priority: 1, ..rank(1, 900) },
            FairShareRank { job_load: 1, ..rank(2, 100) },
        );
        assert_eq!([urgent, new_job].map(|it| chance_to_take(&it, &rank(2, 100))), [1.0; 2]);
    }
}
