//! Promises each of the node's places to one shard at a time, so that shards never race for one.
//!
//! A place is a free slot, the slot of an attempt that may be preempted, or room in the queue. A leader commits
//! an assignment only against a place that it has been promised. There are three ways to get one:
//!
//! - It *asks* for one that it has heard of. The node keeps the place, or refuses if it has gone.
//! - It has a backlog, and *bids*. Each place that comes free is *offered* to the shard whose attempt freed it,
//!   unless a rival draws it. The lighter the rival's next task, the better its chance. So fair shares even out
//!   across shards with no hub, and bids that are a little stale move no more places than they should.
//! - The node has so much room that it can *spare* some for every shard. So a quiet farm needs no asks.
//!
//! A place is kept until its start comes, or until the leader declines it, loses its session or is *late* with
//! permits. A late leader is shown no room, so a shard that falls behind is given less to do.
//!
//! Only speed depends on any of this. The node takes every start that it is sent.

use std::time::Duration;

use kiln_protocol::session::{Ask, FairShareRank, NodeLoad, Place};
use kiln_types::{ShardId, TaskId};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IteratorRandom};
use tokio::time::Instant;

use crate::slots::Slots;

/// A leader is late once its shard has needed a permit for this long. It is a little less than the time from one
/// renewal to the next, which is when that is noticed.
const LATE_AFTER: Duration = Duration::from_millis(400);
/// What one slot adds to [`FairShareRank::user_load`], at the usual weight.
const LOAD_PER_SLOT: f64 = 1_000.0;

pub(crate) struct Places {
    /// Indexed by shard.
    claimants: Vec<Claimant>,
    /// The free places that are kept for nobody. It is `None` while no shard has a backlog.
    open: Option<u32>,
    rng: SmallRng,
}

/// What one shard wants of this node, and has been promised.
#[derive(Clone, Default)]
struct Claimant {
    has_backlog: bool,
    /// Whether it has bid, and has declined nothing since.
    wants_offers: bool,
    /// The rank of its next task, as far as the node knows.
    rank: FairShareRank,
    offered: u32,
    /// The asks that have been granted, oldest first.
    asks: Vec<Ask>,
    declines_seen: u64,
    permit: Permit,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Permit {
    /// It was valid when it was last needed.
    #[default]
    Valid,
    /// A renewal found it lapsed at this time, as is usual in a session that is new or has rested.
    Awaited(Instant),
    Late,
}

impl Claimant {
    fn kept(&self) -> u32 {
        self.offered + self.asks.len() as u32
    }

    fn kept_slots(&self) -> u32 {
        self.offered + self.asks.iter().map(|it| it.cores).sum::<u32>()
    }

    /// Keeps places for no more than `count` starts.
    fn keep_only(&mut self, count: u64) {
        let excess = (self.asks.len() as u64).saturating_sub(count);
        self.asks.drain(..excess as usize);
        self.offered = (count - self.asks.len() as u64).min(self.offered.into()) as u32;
    }
}

impl Places {
    pub(crate) fn new(shard_count: u16, seed: u64) -> Self {
        let claimants = vec![Claimant::default(); shard_count.into()];
        Self { claimants, open: None, rng: SmallRng::seed_from_u64(seed) }
    }

    fn of(&self, shard: ShardId) -> &Claimant {
        &self.claimants[usize::from(shard.0)]
    }

    fn of_mut(&mut self, shard: ShardId) -> &mut Claimant {
        &mut self.claimants[usize::from(shard.0)]
    }

    fn others(&self, shard: ShardId) -> impl Iterator<Item = &Claimant> {
        let all = self.claimants.iter().enumerate();
        all.filter(move |&(index, _)| index != usize::from(shard.0)).map(|(_, it)| it)
    }

    /// Whether the shard has a backlog or a place.
    pub(crate) fn is_in_use(&self, shard: ShardId) -> bool {
        self.of(shard).has_backlog || self.of(shard).kept() > 0
    }

    /// The shard's session has ended.
    pub(crate) fn forget(&mut self, shard: ShardId) {
        *self.of_mut(shard) = Claimant::default();
    }

    /// `None` means that the shard has no backlog.
    pub(crate) fn set_bid(&mut self, shard: ShardId, bid: Option<FairShareRank>) {
        let claimant = self.of_mut(shard);
        (claimant.has_backlog, claimant.wants_offers) = (bid.is_some(), bid.is_some());
        claimant.rank = bid.unwrap_or(claimant.rank);
    }

    /// Keeps the place that the shard asks for, if the node has it. Says whether it does.
    ///
    /// The shard's own places are counted just as its leader counts them (`scheduler/farm.rs`). So the load that
    /// goes with a refusal never leads to the same ask again.
    pub(crate) fn answer(&mut self, shard: ShardId, ask: &Ask, slots: &Slots) -> bool {
        let (load, own) = (self.load_for(shard, slots), self.of(shard).kept_slots());
        let (free, heaviest) =
            (load.free.saturating_sub_unsigned(own), load.heaviest.filter(|it| it.1 > own));
        let has_place = NodeLoad { free, heaviest, ..load }.has_place_for(ask);
        if has_place {
            self.of_mut(shard).asks.push(*ask);
        }
        has_place
    }

    /// The shard keeps only the places for the `coming` starts that it has decided on.
    pub(crate) fn decline(&mut self, shard: ShardId, coming: u64) {
        let claimant = self.of_mut(shard);
        claimant.declines_seen += 1;
        claimant.wants_offers = false;
        claimant.keep_only(coming);
    }

    /// A start takes up one of its shard's places. Says whether one was kept for it.
    pub(crate) fn on_start(&mut self, shard: ShardId, task: TaskId, rank: FairShareRank) -> bool {
        let claimant = self.of_mut(shard);
        match claimant.asks.iter().position(|it| it.task == task) {
            Some(index) => _ = claimant.asks.remove(index),
            // Its rank is fresher than the shard's bid.
            None if claimant.offered > 0 => {
                (claimant.offered, claimant.rank) = (claimant.offered - 1, rank)
            }
            None => return false,
        }
        true
    }

    pub(crate) fn lacks_permit(&self, shard: ShardId) -> bool {
        self.of(shard).permit != Permit::Valid
    }

    /// A leader that is paused, cut off or far behind must not keep places from the others. Returns whether the
    /// shard has just become late, or has ceased to be.
    pub(crate) fn set_has_permit(&mut self, shard: ShardId, has_permit: bool) -> bool {
        let claimant = self.of_mut(shard);
        let was_late = claimant.permit == Permit::Late;
        claimant.permit = match claimant.permit {
            _ if has_permit => Permit::Valid,
            Permit::Valid => Permit::Awaited(Instant::now()),
            Permit::Awaited(since) if since.elapsed() > LATE_AFTER => Permit::Late,
            unchanged => unchanged,
        };
        let is_late = claimant.permit == Permit::Late;
        if is_late {
            claimant.keep_only(0);
        }
        is_late != was_late
    }

    /// Offers the places that have come free. `room` counts all that the node has, whether kept or not.
    pub(crate) fn settle(&mut self, room: impl FnOnce() -> u32, freed_by: Option<ShardId>) {
        if self.claimants.len() == 1 || !self.claimants.iter().any(|it| it.has_backlog) {
            self.open = None;
            return;
        }
        let mut left = room().saturating_sub(self.claimants.iter().map(Claimant::kept_slots).sum());
        // Places that the bidders have seen and have not taken stay open.
        let open = self.open.unwrap_or(left);
        while left > open
            && let Some(index) = self.draw(freed_by)
        {
            self.claimants[index].offered += 1;
            left -= 1;
        }
        self.open = Some(left);
    }

    /// Picks the shard that is offered the next place.
    fn draw(&mut self, freed_by: Option<ShardId>) -> Option<usize> {
        let bids = self.claimants.iter().enumerate().filter_map(|(index, it)| {
            (it.wants_offers && it.permit == Permit::Valid).then_some((index, it.rank))
        });
        let freer = bids.clone().find(|&(index, _)| freed_by == Some(ShardId(index as u16)));
        let (holder, held) = freer.or_else(|| bids.clone().choose(&mut self.rng))?;
        let rival = bids.filter(|&(index, _)| index != holder).choose(&mut self.rng);
        let winner = rival.filter(|(_, bid)| self.rng.random_bool(chance_to_take(bid, &held)));
        Some(winner.map_or(holder, |(index, _)| index))
    }

    /// How many slots are kept from `shard`.
    pub(crate) fn kept_from(&self, shard: ShardId) -> i32 {
        self.others(shard).map(|it| it.kept_slots() as i32).sum()
    }

    /// How many tasks each shard may send without asking. That is one while several slots and most of them are
    /// free, and half of the queue if the node has one. A cluster's only shard has everything.
    pub(crate) fn spare(&self, slots: &Slots) -> u32 {
        if self.claimants.len() == 1 {
            return u32::MAX;
        }
        let kept: u32 = self.claimants.iter().map(Claimant::kept_slots).sum();
        let free = slots.free().saturating_sub_unsigned(kept);
        u32::from(free > 1 && slots.are_most(free)).max(slots.queue_target() / 2)
    }

    /// The node's load, as `shard` is to see it.
    pub(crate) fn load_for(&self, shard: ShardId, slots: &Slots) -> NodeLoad {
        let claimant = self.of(shard);
        let (kept, declines_seen) = (claimant.kept(), claimant.declines_seen);
        if claimant.permit == Permit::Late {
            return NodeLoad { declines_seen, ..NodeLoad::default() };
        }
        // A task that outranks those which other shards are sending can still take their slots, so it never has
        // to wait for another shard's commit.
        let free_slots = slots.free().max(0) as u32;
        let offers = self.others(shard).map(|it| (it.rank, it.offered.min(free_slots)));
        let asks = self.others(shard).flat_map(|it| &it.asks).filter(|it| it.place != Place::Queue);
        let coming = offers.chain(asks.map(|it| (it.rank, it.cores))).filter(|it| it.1 > 0);
        let load = slots.load(&Vec::from_iter(coming));
        let free = load.free - self.kept_from(shard);
        NodeLoad { free, kept, declines_seen, spare: self.spare(slots), ..load }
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
    use kiln_protocol::session::{Length, RENEW_EVERY};
    use kiln_types::{AttemptId, JobId};

    use super::*;

    const A: ShardId = ShardId(0);
    const B: ShardId = ShardId(1);

    fn rank(user: u64, slots: u32) -> FairShareRank {
        let user_load = 1_000 * u64::from(slots);
        FairShareRank { user, user_load, user_weight: 1, job_load: slots, ..Default::default() }
    }

    fn ask(rank: FairShareRank, place: Place) -> Ask {
        Ask { task: JobId([rank.user as u8; 16]).root(), rank, cores: 1, place }
    }

    /// A node of one slot with a light bid from A and a heavy one from B, where A has just freed the slot.
    fn offering_to_a() -> Places {
        let mut places = Places::new(2, 0);
        places.set_bid(A, Some(rank(1, 10)));
        places.set_bid(B, Some(rank(2, 100)));
        places.settle(|| 0, None);
        assert_eq!(free_slots_seen(&mut places), [1, 0]);
        places
    }

    fn free_slots_seen(places: &mut Places) -> [i32; 2] {
        places.settle(|| 1, Some(A));
        [A, B].map(|it| places.load_for(it, &Slots::new(1)).free)
    }

    #[test]
    fn a_free_slot_is_promised_to_the_first_shard_that_asks_until_it_is_used_or_declined() {
        let (places, slots) = (&mut Places::new(2, 0), &Slots::new(1));
        let [first, second] = [1, 2].map(|user| ask(rank(user, 1), Place::Free));
        assert!(places.answer(A, &first, slots) && !places.answer(B, &second, slots));
        assert!(!places.answer(A, &second, slots));
        places.decline(A, 0);
        assert!(places.answer(B, &second, slots));
        assert!(places.on_start(B, second.task, second.rank) && !places.is_in_use(B));
    }

    #[test]
    fn a_victim_is_promised_once_and_only_if_it_is_no_longer_than_the_leader_expects() {
        let (places, slots) = (&mut Places::new(2, 0), &mut Slots::new(1));
        let victim = AttemptId { task: JobId([9; 16]).root(), number: 1 };
        slots.admit(victim, Default::default(), rank(9, 100));
        slots.set_expected_path(victim, Duration::from_secs(30));
        slots.request(victim);
        let light = FairShareRank { entitled: true, ..rank(1, 1) };
        let [short, long] = [2, 30].map(|it| {
            let most_length = Length::of(Duration::from_secs(it));
            ask(light, Place::Victim { most_length, may_be_modest: false })
        });
        assert!(!places.answer(A, &ask(light, Place::Free), slots));
        assert!(!places.answer(A, &short, slots));
        assert!(places.answer(A, &long, slots) && !places.answer(B, &long, slots));
    }

    #[test]
    fn a_declined_slot_goes_to_the_next_bidder_and_then_to_all() {
        let places = &mut offering_to_a();
        places.decline(A, 1);
        assert_eq!(free_slots_seen(places), [1, 0], "a start for it is on its way");
        places.decline(A, 0);
        assert_eq!(free_slots_seen(places), [0, 1]);
        places.decline(B, 0);
        assert_eq!(free_slots_seen(places), [1, 1]);
        places.set_bid(A, Some(rank(1, 10)));
        assert_eq!(free_slots_seen(places), [1, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_leader_that_is_late_with_permits_loses_its_places_and_gets_no_more() {
        let places = &mut offering_to_a();
        places.set_has_permit(A, false);
        assert_eq!(free_slots_seen(places), [1, 0], "the session may just have rested");
        tokio::time::sleep(RENEW_EVERY).await;
        places.set_has_permit(A, false);
        assert_eq!(free_slots_seen(places), [0, 1]);
        places.decline(B, 0);
        assert_eq!(free_slots_seen(places), [0, 1]);
        let ask = ask(rank(1, 1), Place::Free);
        assert!(!places.answer(A, &ask, &Slots::new(1)));
        places.set_has_permit(A, true);
        assert!(places.answer(A, &ask, &Slots::new(1)));
    }

    #[test]
    fn an_offered_slot_can_be_preempted_as_a_last_choice() {
        let load = offering_to_a().load_for(B, &Slots::new(1));
        assert_eq!((load.heaviest, load.victim_length), (Some((rank(1, 10), 1)), Length::MAX));
    }

    #[test]
    fn only_a_node_with_several_free_slots_has_one_to_spare() {
        assert_eq!([1, 2, 6].map(|it| Places::new(2, 0).spare(&Slots::new(it))), [0, 1, 1]);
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
