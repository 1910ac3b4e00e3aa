//! Lets the earlier end win a race between tasks and timers that have all ended by the time they are polled.
//!
//! `select` takes the first future that it finds ready, and a parent that was computing, or was down, finds
//! them all ready. So a future whose end may have an earlier rival stays pending, and joins a queue. Whenever
//! the task has nothing left to do, the executor *releases* the future in the queue whose end came first. The
//! task thus meets the ends that it is waiting for one at a time and in order, as if it had never been away.
//! Each clone of a task queues by itself, and queues again for each race.
//!
//! A loop that polls and never waits leaves the executor no such moment. So a future that keeps being polled
//! in vain releases the first in the queue itself. A poll is in vain only if the future cannot have lost a race
//! since the last. It can lose one unseen to each end that a combinator has taken, as an ordered stream does.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    sync::{Mutex, PoisonError},
    task::Waker,
};

/// How many polls in vain show that a future's owner does not wait for it.
const PATIENCE: u32 = 2;
/// Each clone of a `Shared` polls the future inside, so it takes this many such polls to show as much as one.
const POLLS_THROUGH_A_COMBINATOR: u32 = 1 << 15;
/// The place of a read, which is later than every end.
const READ_PLACE: u64 = u64::MAX;

thread_local! {
    static RACES: RefCell<Races> = RefCell::default();
}

/// Orders the queue: by the place of a future's end, and then by when the future first came.
type Key = (u64, u64);

#[derive(Default)]
struct Races {
    heard_count: u64,
    tasks: Rivals,
    timers: Rivals,
    queue: BTreeMap<Key, Waker>,
    arrival_count: u64,
    /// The future that may be ready now. That lapses once any future is, since the task may then begin new races.
    released: Option<Key>,
    release_count: u64,
    /// How often a future has been ready while others were kept waiting.
    win_count: u64,
    /// How many ends have been given to combinators, which may be keeping them for later races.
    passed_on_count: u64,
    /// Counts the polls of the task's own future.
    turn: u64,
    /// The address of that future's waker.
    executor: usize,
    /// Whether a timer of zero has been probed in vain and dropped, since a future was last ready.
    has_starved_a_timer: bool,
}

/// The places of the ends of one sort, tasks' or timers', that may yet win a race.
#[derive(Default)]
struct Rivals {
    /// Those that some future still has.
    held: BTreeSet<u64>,
    /// Those of them that no future has been ready with.
    unseen: BTreeSet<u64>,
    /// The earliest that was given to a combinator, which may be a `Shared` that keeps it.
    first_passed_on: Option<u64>,
}

/// What has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Task,
    Timer,
    /// A timer of no duration, which ends as it is made.
    ZeroTimer,
}

/// Who polls a future, as its waker shows.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Poller {
    /// The task's own future, through any number of `select`s and `join`s.
    Executor,
    /// One that has wakers of its own, such as `FuturesUnordered` or `Shared`.
    Combinator,
    /// Nobody who can be woken, as with `now_or_never`.
    Probe,
}

/// An end that the host has reported, with its place in the order of those.
pub(crate) struct End {
    place: u64,
    kind: Kind,
    /// A probe uses up its clone of a task, so all probes of one end share a ticket.
    probes: Mutex<Ticket>,
}

/// One future's standing in the queue. It is empty unless the future has been kept waiting.
#[derive(Default)]
pub(crate) struct Ticket(Option<Box<Waiter>>);

/// A waiting future, and what the counters of [`Races`] said when it was last polled.
#[derive(Default)]
struct Waiter {
    key: Key,
    /// How often it has been polled in vain, in parts of [`POLLS_THROUGH_A_COMBINATOR`].
    vain_polls: u32,
    /// How many of its polls an end that a combinator had kept may have won.
    unseen_losses: u64,
    turn: u64,
    win_count: u64,
    release_count: u64,
}

/// Wakers can run any code, so they are woken and dropped only once [`RACES`] is free again.
#[derive(Default)]
struct Aftermath {
    to_wake: Option<Waker>,
    to_drop: Option<Waker>,
}

impl Drop for Aftermath {
    fn drop(&mut self) {
        self.to_wake.take().into_iter().for_each(Waker::wake);
    }
}

impl End {
    pub(crate) fn heard(kind: Kind) -> Self {
        RACES.with_borrow_mut(|races| {
            races.heard_count += 1;
            let place = races.heard_count;
            let Rivals { held, unseen, .. } = races.rivals(kind);
            held.insert(place);
            unseen.insert(place);
            Self { place, kind, probes: Mutex::default() }
        })
    }

    /// Whether the future that has `ticket` may be ready now. If not, `waker` is woken when it should ask again.
    pub(crate) fn may_be_seen(&self, ticket: &mut Ticket, waker: &Waker) -> bool {
        let (poller, must_queue) = RACES.with_borrow(|races| {
            let poller = races.poller(waker);
            (poller, races.has_rival(self, poller))
        });
        let mut probes = self.probes.lock().unwrap_or_else(PoisonError::into_inner);
        let ticket = if poller == Poller::Probe { &mut *probes } else { ticket };
        if must_queue && !ticket.is_released(self.place, waker) {
            return false;
        }
        *ticket = Ticket::default();
        RACES.with_borrow_mut(|races| races.note_seen(self, poller));
        true
    }
}

impl Drop for End {
    fn drop(&mut self) {
        let was_refused = self.probes.get_mut().is_ok_and(|it| it.0.is_some());
        _ = RACES.try_with(|races| {
            let mut races = races.borrow_mut();
            // A loop that makes such a timer for each pass would otherwise never see one fire.
            races.has_starved_a_timer |= was_refused && self.kind == Kind::ZeroTimer;
            let Rivals { held, unseen, .. } = races.rivals(self.kind);
            held.remove(&self.place);
            unseen.remove(&self.place);
        });
    }
}

impl Ticket {
    /// Queues its future, unless that has been released.
    fn is_released(&mut self, place: u64, waker: &Waker) -> bool {
        let waker = waker.clone();
        RACES.with_borrow_mut(|races| races.queue_up(self, place, waker)).0
    }

    /// Whether a read may go on. It comes after every end that a future waits in the queue for.
    pub(crate) fn lets_read(&mut self, waker: &Waker) -> bool {
        let must_queue = RACES.with_borrow(|races| {
            let mut waiting = races.released.iter().chain(races.queue.keys().next());
            races.poller(waker) != Poller::Probe && waiting.any(|key| key.0 < READ_PLACE)
        });
        !must_queue || self.is_released(READ_PLACE, waker)
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let Some(Waiter { key, .. }) = self.0.as_deref() else { return };
        let _waker = RACES.try_with(|races| {
            let mut races = races.borrow_mut();
            races.released.take_if(|it| it == key);
            races.queue.remove(key)
        });
    }
}

impl Races {
    fn rivals(&mut self, kind: Kind) -> &mut Rivals {
        if kind == Kind::Task { &mut self.tasks } else { &mut self.timers }
    }

    fn poller(&self, waker: &Waker) -> Poller {
        match waker.data().addr() {
            0 => Poller::Probe,
            address if address == self.executor => Poller::Executor,
            _ => Poller::Combinator,
        }
    }

    /// Whether an earlier end may be in a race with this one. Two tasks are not ordered.
    fn has_rival(&self, end: &End, poller: Poller) -> bool {
        let has_earlier = |rivals: &Rivals| match poller {
            // A probe asks whether there is an end, and gets no second chance.
            Poller::Probe => rivals.unseen.first().is_some_and(|&it| it < end.place),
            _ => rivals
                .held
                .first()
                .into_iter()
                .chain(&rivals.first_passed_on)
                .any(|&it| it < end.place),
        };
        let is_starved =
            poller == Poller::Probe && end.kind == Kind::ZeroTimer && self.has_starved_a_timer;
        !is_starved
            && (has_earlier(&self.timers) || end.kind != Kind::Task && has_earlier(&self.tasks))
    }

    fn note_seen(&mut self, end: &End, poller: Poller) {
        self.win_count += u64::from(self.released.take().is_some() || !self.queue.is_empty());
        self.has_starved_a_timer = false;
        let Rivals { unseen, first_passed_on, .. } = self.rivals(end.kind);
        unseen.remove(&end.place);
        if poller == Poller::Combinator {
            *first_passed_on = Some(end.place.min(first_passed_on.unwrap_or(end.place)));
            self.passed_on_count += 1;
        }
    }

    /// Returns whether the future has been released, and otherwise leaves it in the queue.
    fn queue_up(&mut self, ticket: &mut Ticket, place: u64, waker: Waker) -> (bool, Aftermath) {
        let mut after = Aftermath::default();
        let waiter = match &mut ticket.0 {
            Some(waiter) if self.released == Some(waiter.key) => {
                after.to_drop = Some(waker);
                return (true, after);
            }
            Some(waiter) => {
                self.account_for_poll(waiter, self.poller(&waker));
                waiter
            }
            None => {
                self.arrival_count += 1;
                let key = (place, self.arrival_count);
                ticket.0.insert(Box::new(Waiter { key, ..Waiter::default() }))
            }
        };
        after.to_drop = self.queue.insert(waiter.key, waker);
        // Whoever is released has until this future's next poll to come back.
        let may_release = self.released.is_none() || waiter.release_count == self.release_count;
        if waiter.vain_polls >= PATIENCE * POLLS_THROUGH_A_COMBINATOR && may_release {
            // Each of those ends has had its race, and must not delay every later loop.
            self.passed_on_count = self.passed_on_count.saturating_sub(waiter.unseen_losses);
            waiter.unseen_losses = 0;
            after.to_wake = self.release_first();
        }
        (waiter.turn, waiter.win_count, waiter.release_count) =
            (self.turn, self.win_count, self.release_count);
        (self.released == Some(waiter.key), after)
    }

    /// Decides whether another poll of a waiting future may begin a new race, or is in vain.
    fn account_for_poll(&self, waiter: &mut Waiter, poller: Poller) {
        let has_missed_its_release = !self.queue.contains_key(&waiter.key);
        if waiter.win_count != self.win_count {
            (waiter.vain_polls, waiter.unseen_losses) = (0, 0);
        } else if waiter.turn != self.turn && !has_missed_its_release {
            // Its owner has waited since the last poll.
        } else if poller != Poller::Probe && waiter.unseen_losses < self.passed_on_count {
            waiter.unseen_losses += 1;
        } else {
            let may_be_a_clone = poller == Poller::Combinator && !has_missed_its_release;
            let weight = if may_be_a_clone { 1 } else { POLLS_THROUGH_A_COMBINATOR };
            waiter.vain_polls = waiter.vain_polls.saturating_add(weight);
        }
    }

    fn release_first(&mut self) -> Option<Waker> {
        let (key, waker) = self.queue.pop_first().unzip();
        (self.released, self.release_count) = (key, self.release_count + 1);
        waker
    }
}

/// Call this before each poll of the task's future, with that future's waker.
pub(crate) fn begin_turn(waker: &Waker) {
    RACES.with_borrow_mut(|races| {
        (races.turn, races.executor) = (races.turn + 1, waker.data().addr())
    });
}

/// Releases and wakes the first future in the queue, in place of any that has yet to come back. Says whether
/// there was one.
pub(crate) fn release_first() -> bool {
    RACES.with_borrow_mut(Races::release_first).map(Waker::wake).is_some()
}

/// Takes back the latest release.
pub(crate) fn revoke_release() {
    RACES.with_borrow_mut(|races| (races.released, races.win_count) = (None, races.win_count + 1));
}

/// Whether the task has heard of a task's end that it has yet to look at.
pub(crate) fn has_unseen_tasks() -> bool {
    RACES.with_borrow(|races| !races.tasks.unseen.is_empty())
}
