//! Who may compute. A slot goes to the job with the best standing, which may preempt another.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use kiln_protocol::session::{Load, Standing};
use kiln_types::{AttemptId, JobId, Phase, Phases};
use tokio::time::Instant;

use crate::{
    pace::Pace,
    signal::{Hold, Signal},
};

/// How long a woken attempt waits for a slot before it takes one from its own job.
const WOKEN_WAITS: Duration = Duration::from_millis(250);
/// Preemption stops once this many started guests for each slot wait to resume.
const MAX_SUSPENDED_PER_SLOT: usize = 4;

/// Why an attempt does not hold a slot, and is not asking for one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Absence {
    /// It waits for data, so the node should not be sent other work in its place.
    Brief,
    /// It waits for other tasks, or has been stopped.
    Long,
    /// Its guest has ended.
    Done,
}

pub(crate) struct Slots {
    count: usize,
    seats: HashMap<AttemptId, Seat>,
    jobs: BTreeMap<JobId, Job>,
    /// Each with when it got its slot.
    holders: BTreeMap<AttemptId, Instant>,
    /// The jobs that have an attempt in their queue.
    asking: BTreeSet<JobId>,
    /// Attempts that hold a slot, ask for one, or are briefly absent.
    demand: i32,
    tickets: u64,
    peak: u32,
    pub(crate) pace: Pace,
    /// Set while guests take up all the node's memory.
    pub(crate) memory_is_full: bool,
    /// Set once the node is stopping, and so offers no room.
    pub(crate) is_closed: bool,
}

struct Seat {
    signal: Arc<Signal>,
    place: Place,
    /// When it took that place.
    since: Instant,
    /// Its time in earlier places.
    spent: Phases<Duration>,
    /// How long it held a slot in an earlier build, or zero.
    expected: Duration,
    has_held: bool,
    /// It carries on from an earlier attempt, whose children have not all ended.
    resumes: bool,
    /// When it came, until it first asks for a slot.
    fetching_since: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq)]
enum Place {
    Absent(Absence),
    Queued(Ticket),
    Holding,
}

impl Place {
    fn phase(self) -> Phase {
        match self {
            Self::Absent(Absence::Brief) => Phase::Fetching,
            Self::Absent(Absence::Long) => Phase::Waiting,
            Self::Absent(Absence::Done) => Phase::Storing,
            Self::Queued(_) => Phase::Queueing,
            Self::Holding => Phase::Computing,
        }
    }

    fn is_demand(self) -> bool {
        !matches!(self, Self::Absent(Absence::Long | Absence::Done))
    }
}

/// Orders a job's queue: by reason, then the longest first, and then by the order of asking.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Ticket {
    reason: Reason,
    expected: Reverse<Duration>,
    number: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    /// It gave up its slot to wait, and the wait is over.
    Woken,
    Preempted,
    /// It has never run.
    Fresh,
}

#[derive(Default)]
struct Job {
    standing: Standing,
    seats: usize,
    queue: BTreeMap<Ticket, (AttemptId, Instant)>,
}

impl Slots {
    pub(crate) fn new(count: u32) -> Self {
        Self {
            count: count as usize,
            seats: HashMap::new(),
            jobs: BTreeMap::new(),
            holders: BTreeMap::new(),
            asking: BTreeSet::new(),
            demand: 0,
            tickets: 0,
            peak: 0,
            pace: Pace::new(),
            memory_is_full: false,
            is_closed: false,
        }
    }

    /// Gives a new attempt a seat. It is expected to ask for a slot soon.
    pub(crate) fn admit(&mut self, id: AttemptId, signal: Arc<Signal>, standing: Standing) {
        let (place, since) = (Place::Absent(Absence::Brief), Instant::now());
        let (spent, fetching_since) = (Phases::default(), Some(since));
        let (expected, has_held, resumes) = Default::default();
        let seat =
            Seat { signal, place, since, spent, expected, has_held, resumes, fetching_since };
        self.seats.insert(id, seat);
        self.demand += 1;
        self.jobs.entry(id.task.job).or_default().seats += 1;
        self.note_standing(id.task.job, standing);
    }

    /// Within its job, an attempt that is known to be long is the first to run and the last to wait.
    pub(crate) fn expect(&mut self, id: AttemptId, expected: Duration) {
        self.seats.entry(id).and_modify(|seat| seat.expected = expected);
    }

    /// Says that the attempt is a parent that starts again. It then asks as a woken one does.
    pub(crate) fn note_resuming(&mut self, id: AttemptId) {
        self.seats.entry(id).and_modify(|seat| seat.resumes = true);
    }

    pub(crate) fn set_standing(&mut self, job: JobId, standing: Standing) {
        self.note_standing(job, standing);
        self.share_out();
    }

    /// All of a user's jobs take the latest figures for that user. With figures of different ages,
    /// a job could be preempted by one that it outranks, get the slot straight back, and spin.
    fn note_standing(&mut self, id: JobId, standing: Standing) {
        let Some(job) = self.jobs.get_mut(&id) else { return };
        job.standing = standing;
        for job in self.jobs.values_mut().filter(|job| job.standing.user == standing.user) {
            job.standing.priority = standing.priority;
            job.standing.user_load = standing.user_load;
        }
    }

    /// Queues the attempt, behind any with a better claim even if it holds a slot now.
    pub(crate) fn ask(&mut self, id: AttemptId) {
        let Some(seat) = self.seats.get_mut(&id) else { return };
        if let Some(since) = seat.fetching_since.take() {
            self.pace.fetch.record(since.elapsed());
        }
        if !matches!(seat.place, Place::Queued(_)) {
            self.tickets += 1;
            let reason = match seat.place {
                Place::Holding => Reason::Preempted,
                _ if seat.has_held || seat.resumes => Reason::Woken,
                _ => Reason::Fresh,
            };
            let ticket = Ticket { reason, expected: Reverse(seat.expected), number: self.tickets };
            self.reseat(id, Place::Queued(ticket));
            self.share_out();
        }
    }

    pub(crate) fn leave(&mut self, id: AttemptId, absence: Absence) {
        self.reseat(id, Place::Absent(absence));
        self.share_out();
    }

    /// Withdraws a stopped attempt's claim. If it holds a slot, it keeps it until it has stopped.
    pub(crate) fn withdraw(&mut self, id: AttemptId) {
        if !self.holders.contains_key(&id) {
            self.reseat(id, Place::Absent(Absence::Long));
        }
    }

    pub(crate) fn remove(&mut self, id: AttemptId) {
        self.leave(id, Absence::Long);
        let Some(job) = self.seats.remove(&id).and(self.jobs.get_mut(&id.task.job)) else { return };
        job.seats -= 1;
        if job.seats == 0 {
            self.jobs.remove(&id.task.job);
        }
    }

    /// How long the attempt has held a slot, and since when if it holds one now.
    pub(crate) fn tenure(&self, id: AttemptId) -> (Duration, Option<Instant>) {
        let held = self.seats.get(&id).map_or(Duration::ZERO, |seat| seat.spent[Phase::Computing]);
        (held, self.holders.get(&id).copied())
    }

    /// What the attempt is doing, and for how long it has been.
    pub(crate) fn phase(&self, id: AttemptId) -> Option<(Phase, Duration)> {
        self.seats.get(&id).map(|seat| (seat.place.phase(), seat.since.elapsed()))
    }

    /// Where the attempt's time has gone so far.
    pub(crate) fn phases(&self, id: AttemptId) -> Option<Phases> {
        let &Seat { place, since, mut spent, .. } = self.seats.get(&id)?;
        spent[place.phase()] += since.elapsed();
        Some(Phases(spent.0.map(Into::into)))
    }

    /// Whether the attempt holds or wants a slot, and has had one for longer than `least`.
    pub(crate) fn has_computed_for(&self, id: AttemptId, least: Duration) -> bool {
        let (held, since) = self.tenure(id);
        self.seats.get(&id).is_some_and(|seat| !matches!(seat.place, Place::Absent(_)))
            && held + since.map_or(Duration::ZERO, |since| since.elapsed()) > least
    }

    pub(crate) fn peak(&mut self, reset: bool) -> u32 {
        let next = if reset { self.holders.len() as u32 } else { self.peak };
        std::mem::replace(&mut self.peak, next)
    }

    /// Negative when some attempts are queued.
    pub(crate) fn free(&self) -> i32 {
        if self.is_closed { 0 } else { self.count as i32 - self.demand }
    }

    pub(crate) fn load(&self, starts_seen: u64) -> Load {
        if self.is_closed {
            return Load { starts_seen, ..Load::default() };
        }
        let free = self.free();
        let heaviest = self.victim().map(|victim| {
            let of_job = self.preemptible().filter(|(id, _)| id.task.job == victim.task.job);
            (self.standing(victim), of_job.count() as u32)
        });
        Load { starts_seen, free, ahead: self.pace.ahead(Instant::now()), heaviest }
    }

    /// Whether an attempt may soon be overdue, or the wish to queue ahead is still fading.
    pub(crate) fn is_unsettled(&self) -> bool {
        self.free() < 0 || self.load(0).ahead > 0
    }

    /// The attempts that have never run and have queued for too long. A parent that can take a
    /// slot from its own job stays.
    pub(crate) fn overdue(&self) -> Vec<AttemptId> {
        let queues = self.asking.iter().flat_map(|job| &self.jobs[job].queue);
        let is_overdue = |since: Instant| since.elapsed() > self.pace.memory();
        let may_leave = |ticket: &Ticket, id: AttemptId| {
            ticket.reason == Reason::Fresh
                || !self.seats[&id].has_held
                    && self.holders.keys().all(|holder| holder.task.job != id.task.job)
        };
        let overdue =
            queues.filter(|(ticket, (id, since))| is_overdue(*since) && may_leave(ticket, *id));
        overdue.map(|(_, &(id, _))| id).collect()
    }

    /// A woken parent must not wait behind its own children for ever: it may be about to cancel
    /// them, or to spawn work for idle nodes.
    pub(crate) fn make_way_for_woken(&self) {
        for job in &self.asking {
            let Some((ticket, (_, since))) = self.jobs[job].queue.first_key_value() else {
                continue;
            };
            let of_job = self.preemptible().filter(|(id, _)| id.task.job == *job);
            if ticket.reason == Reason::Woken
                && since.elapsed() > WOKEN_WAITS
                && let Some((victim, _)) = of_job.max_by_key(|&(_, since)| since)
            {
                self.seats[&victim].signal.set_hold(Hold::Wanted);
            }
        }
    }

    fn share_out(&mut self) {
        while self.holders.len() < self.count
            && let Some(next) = self.next_in_line()
        {
            self.reseat(next, Place::Holding);
        }
        if self.jobs.len() > 1 {
            self.preempt();
        }
    }

    fn next_in_line(&self) -> Option<AttemptId> {
        let heads = self.asking.iter().filter_map(|job| self.jobs[job].queue.first_key_value());
        let first = heads.min_by_key(|&(ticket, &(id, _))| (self.standing(id).rank(), ticket));
        first.map(|(_, &(id, _))| id)
    }

    /// Asks one holder to make way for each queued attempt that outranks it.
    fn preempt(&mut self) {
        let mut jobs: Vec<_> = self.asking.iter().map(|job| &self.jobs[job]).collect();
        jobs.retain(|job| job.standing.entitled);
        jobs.sort_by_key(|job| job.standing.rank());
        let claims = jobs.iter().flat_map(|job| job.queue.keys().map(|_| job.standing));
        let making_way = self.holders.len() - self.preemptible().count();
        for claim in claims.skip(making_way) {
            match self.victim().filter(|&victim| claim.preempts(&self.standing(victim))) {
                Some(victim) => self.seats[&victim].signal.set_hold(Hold::Wanted),
                None => return,
            }
        }
    }

    /// Of the heaviest job's attempts, the one that has run least and is not known to be long: a
    /// long one is likelier to be what its job is waiting for.
    fn victim(&self) -> Option<AttemptId> {
        let holders = self.preemptible();
        let youngest = |&(id, since): &(AttemptId, Instant)| {
            let held = self.seats[&id].spent[Phase::Computing] + since.elapsed();
            (self.standing(id).rank(), Reverse(held.max(self.seats[&id].expected)))
        };
        let (victim, _) = holders.max_by_key(youngest)?;
        let queue = self.jobs[&victim.task.job].queue.keys();
        let limit = MAX_SUSPENDED_PER_SLOT * self.count;
        let suspended =
            queue.take(limit).take_while(|ticket| ticket.reason != Reason::Fresh).count();
        (suspended < limit && !self.memory_is_full).then_some(victim)
    }

    fn preemptible(&self) -> impl Iterator<Item = (AttemptId, Instant)> {
        let holders = self.holders.iter().map(|(&id, &since)| (id, since));
        holders.filter(|(id, _)| self.seats[id].signal.is(Hold::Held))
    }

    fn standing(&self, id: AttemptId) -> Standing {
        self.jobs[&id.task.job].standing
    }

    /// The only place where a seat moves, so that all the counts and indexes follow.
    fn reseat(&mut self, id: AttemptId, to: Place) {
        let (Some(seat), Some(job)) = (self.seats.get_mut(&id), self.jobs.get_mut(&id.task.job))
        else {
            return;
        };
        let now = Instant::now();
        self.demand += i32::from(to.is_demand()) - i32::from(seat.place.is_demand());
        seat.spent[seat.place.phase()] += now - std::mem::replace(&mut seat.since, now);
        match std::mem::replace(&mut seat.place, to) {
            Place::Absent(_) => {}
            Place::Queued(ticket) => drop(job.queue.remove(&ticket)),
            Place::Holding => {
                self.holders.remove(&id);
                seat.signal.set_hold(Hold::None);
                if !std::mem::replace(&mut seat.has_held, true) {
                    self.pace.count_one(now);
                }
            }
        }
        match to {
            Place::Absent(_) => {}
            Place::Queued(ticket) => drop(job.queue.insert(ticket, (id, now))),
            Place::Holding => {
                self.holders.insert(id, now);
                self.peak = self.peak.max(self.holders.len() as u32);
                seat.signal.set_hold(Hold::Held);
            }
        }
        match job.queue.is_empty() {
            true => self.asking.remove(&id.task.job),
            false => self.asking.insert(id.task.job),
        };
    }
}

#[cfg(test)]
mod tests;
