//! Who may compute. A slot goes to the job with the best standing, which may preempt another.

mod preemption;
mod seat;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use kiln_protocol::session::{Load, Standing};
use kiln_types::{AttemptId, JobId, Phase, Phases};
use tokio::time::Instant;

pub(crate) use self::seat::Absence;
use self::seat::{Place, Reason, Seat, Ticket};
use crate::{
    pace::Pace,
    signal::{Hold, Signal},
};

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
