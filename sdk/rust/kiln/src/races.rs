//! Lets the log's order decide a race between tasks and timers that have all ended by the time they are polled.
//!
//! `select` takes the first future that it finds ready, and a parent that was computing, or was down, finds
//! them all ready. So a future *gives way*, by staying pending, while an earlier end of the other sort has yet
//! to be seen. If that end is its rival's, the rival is polled in the same turn and wins. If nothing has been
//! seen by the end of the turn, the earliest future that gave way is let through.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    task::Waker,
};

thread_local! {
    static RACES: RefCell<Races> = RefCell::default();
}

#[derive(Default)]
struct Races {
    heard_count: u64,
    /// The places of the ends that no future has found ready, and that one still could.
    unseen_tasks: BTreeSet<u64>,
    unseen_timers: BTreeSet<u64>,
    /// Those whose futures have given way, each with when it last did.
    giving_way: BTreeMap<u64, (Moment, Vec<Waker>)>,
    /// Rises whenever the earliest of those is let through.
    turn: u64,
    /// Rises whenever an end is seen. The futures may then be in other races, and must give way afresh.
    round: u64,
    /// The end that need not give way again, until this round or the next turn is over.
    let_through: Option<u64>,
    /// The round in which a timer of zero was last dropped after giving way for nothing.
    starved_in: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Moment {
    round: u64,
    turn: u64,
}

/// What has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Task,
    Timer,
    /// A timer of no duration, which ends as it is made.
    ZeroTimer,
}

/// An end that the host has reported, with its place in the order of those.
pub(crate) struct End {
    place: u64,
    kind: Kind,
}

impl End {
    pub(crate) fn heard(kind: Kind) -> Self {
        RACES.with_borrow_mut(|races| {
            races.heard_count += 1;
            let place = races.heard_count;
            races.unseen(kind).insert(place);
            Self { place, kind }
        })
    }

    /// Whether its future may be ready now. If not, `waker` is woken when it should be polled again.
    pub(crate) fn may_be_seen(&self, waker: &Waker) -> bool {
        let waker = waker.clone();
        // Wakers can run any code, so they are woken and dropped outside the borrow.
        let (may_be_seen, to_wake) = RACES.with_borrow_mut(|races| races.look_at(self, waker));
        to_wake.into_iter().for_each(Waker::wake);
        may_be_seen
    }
}

impl Drop for End {
    fn drop(&mut self) {
        let _wakers = RACES.try_with(|races| {
            let mut races = races.borrow_mut();
            races.unseen(self.kind).remove(&self.place);
            let (Moment { round, .. }, wakers) = races.giving_way.remove(&self.place)?;
            // A loop that makes such a timer for each pass would otherwise never see one fire.
            races.starved_in = (self.kind == Kind::ZeroTimer).then_some(round);
            Some(wakers)
        });
    }
}

impl Races {
    fn unseen(&mut self, kind: Kind) -> &mut BTreeSet<u64> {
        if kind == Kind::Task { &mut self.unseen_tasks } else { &mut self.unseen_timers }
    }

    fn look_at(&mut self, &End { place, kind }: &End, waker: Waker) -> (bool, Vec<Waker>) {
        if !self.unseen(kind).contains(&place) {
            return (true, Vec::new());
        }
        let has_earlier = |unseen: &BTreeSet<u64>| unseen.first().is_some_and(|&it| it < place);
        let may_have_rival = has_earlier(&self.unseen_timers)
            || kind != Kind::Task && has_earlier(&self.unseen_tasks);
        let is_starved = kind == Kind::ZeroTimer && self.starved_in == Some(self.round);
        let mut to_wake = Vec::new();
        if may_have_rival && !is_starved && !self.is_let_through(place) {
            let (before, wakers) = self.giving_way.remove(&place).unzip();
            let mut wakers = wakers.unwrap_or_default();
            if !wakers.last().is_some_and(|it| it.will_wake(&waker)) {
                wakers.push(waker);
            }
            let now = Moment { round: self.round, turn: self.turn };
            self.giving_way.insert(place, (now, wakers));
            // A loop of `now_or_never` never ends its turn, so to be polled twice in one counts as that.
            if before == Some(now) {
                to_wake = self.let_earliest_through();
            }
            if !self.is_let_through(place) {
                return (false, to_wake);
            }
        }
        self.unseen(kind).remove(&place);
        to_wake.extend(self.giving_way.remove(&place).into_iter().flat_map(|it| it.1));
        (self.round, self.let_through) = (self.round + 1, None);
        (true, to_wake)
    }

    /// An earlier end that has come to give way meanwhile may be its rival, and goes first.
    fn is_let_through(&self, place: u64) -> bool {
        self.let_through == Some(place) && self.giving_way.range(..place).next().is_none()
    }

    fn let_earliest_through(&mut self) -> Vec<Waker> {
        self.turn += 1;
        let earliest = self.giving_way.pop_first();
        self.let_through = earliest.as_ref().filter(|it| it.1.0.round == self.round).map(|it| it.0);
        earliest.map(|(_, (_, wakers))| wakers).unwrap_or_default()
    }
}

/// Call this after each poll of the task's future. Wakes the earliest future that has given way, and says
/// whether there was one.
pub(crate) fn end_turn() -> bool {
    let wakers = RACES.with_borrow_mut(Races::let_earliest_through);
    let has_woken = !wakers.is_empty();
    wakers.into_iter().for_each(Waker::wake);
    has_woken
}

/// Whether the task has heard of a task's end that it has yet to look at.
pub(crate) fn has_unseen_tasks() -> bool {
    RACES.with_borrow(|races| !races.unseen_tasks.is_empty())
}
