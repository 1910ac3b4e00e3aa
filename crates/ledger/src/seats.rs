//! Seats: at most so many tasks that need one limit are alive in the whole cluster.
//!
//! Shard 0 grants seats to shards (`shard/settings.rs`). The ledger refuses to assign a task that needs a
//! seat and has none, and queues it here. So a task whose result is reused never waits for a seat.
//!
//! A leaf's seat is good for one attempt, and then goes back to shard 0, so that shards take turns. A task that
//! waits for others keeps its seat until it ends, since its work goes on while it is parked or restarted.
//!
//! An attempt that did not report its own end may still run, perhaps on a node that is cut off. No other attempt
//! gets its seat until the leader knows that it has stopped (`shard/leader/seats.rs`).

use std::{cmp::Reverse, ops::Bound, sync::Arc};

use imbl::{OrdMap, OrdSet};
use kiln_protocol::settings::{SeatReport, SeatTally};
use kiln_types::{AttemptId, Failure, JobId, NodeRef, Priority, Refusal, TaskId};
use serde::{Deserialize, Serialize};

use crate::{Effect, Ledger, TaskState};

/// The most tasks that one command seats or refuses.
const STEP_TASKS: u64 = 4_096;

/// One shard's seats, and the tasks that wait for them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Seats {
    #[serde(deserialize_with = "kiln_types::decode_map")]
    limits: OrdMap<Arc<str>, LimitState>,
    #[serde(deserialize_with = "kiln_types::decode_map")]
    claims: OrdMap<TaskId, SeatClaim>,
    /// The attempts that the ledger has ended, and that keep their seats for now.
    #[serde(deserialize_with = "kiln_types::decode_map")]
    stopping: OrdMap<AttemptId, (Arc<str>, NodeRef)>,
    arrivals: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct LimitState {
    tally: SeatTally,
    /// How many tasks and stopping attempts have a seat.
    taken: u64,
    waiting: u64,
    #[serde(deserialize_with = "kiln_types::decode_map")]
    queues: OrdMap<Arc<str>, OrdSet<(Place, TaskId)>>,
    /// Users take turns, in order of name.
    last_served: Arc<str>,
}

/// Orders one user's tasks: by their jobs' priorities, and then by arrival.
type Place = (Reverse<Priority>, u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct SeatClaim {
    limit: Arc<str>,
    user: Arc<str>,
    /// `None` once it has its seat.
    place: Option<Place>,
    /// The task's stopping attempt, if that still sits in the seat which the task keeps.
    #[serde(default)]
    occupant: Option<AttemptId>,
}

impl SeatClaim {
    fn must_wait(&self) -> bool {
        self.place.is_some() || self.occupant.is_some()
    }
}

impl Seats {
    /// The limit for whose seat the task waits, if it does.
    pub fn awaited_by(&self, task: TaskId) -> Option<&str> {
        self.claims.get(&task).filter(|it| it.must_wait()).map(|it| &*it.limit)
    }

    /// What shard 0 should be told of each limit that this shard has used.
    pub fn reports(&self) -> impl Iterator<Item = SeatReport> {
        self.limits.iter().map(|(name, &LimitState { tally, waiting, .. })| SeatReport {
            name: name.to_string(),
            tally,
            waiting,
        })
    }

    /// The attempts that keep their seats until a [`FreeSeats`](crate::LedgerCommand::FreeSeats), with their nodes.
    pub fn stopping(&self) -> impl Iterator<Item = (AttemptId, NodeRef)> {
        self.stopping.iter().map(|(&attempt, &(_, node))| (attempt, node))
    }

    fn enqueue(&mut self, task: TaskId, limit: Arc<str>, user: Arc<str>, place: Place) {
        let state = self.limits.entry(limit.clone()).or_default();
        state.queues.entry(user.clone()).or_default().insert((place, task));
        state.waiting += 1;
        self.claims.insert(task, SeatClaim { limit, user, place: Some(place), occupant: None });
    }

    /// Takes a task's claim away, and out of its queue. A seat that it had is still counted as taken.
    fn withdraw(&mut self, task: TaskId) -> Option<SeatClaim> {
        let claim = self.claims.remove(&task)?;
        if let Some(place) = claim.place {
            let state = &mut self.limits[&claim.limit];
            state.waiting -= 1;
            state.queues[&claim.user].remove(&(place, task));
            if state.queues[&claim.user].is_empty() {
                state.queues.remove(&claim.user);
            }
        }
        Some(claim)
    }

    /// The task whose turn it is.
    fn first_waiting(&self, limit: &str) -> Option<TaskId> {
        let LimitState { queues, last_served, .. } = self.limits.get(limit)?;
        let mut later = queues.range::<_, str>((Bound::Excluded(&**last_served), Bound::Unbounded));
        let (_, queue) = later.next().or_else(|| queues.iter().next())?;
        queue.get_min().map(|&(_, task)| task)
    }

    fn give_back(&mut self, limit: &str) {
        let state = &mut self.limits[limit];
        state.taken -= 1;
        state.tally.returned = state.tally.returned.saturating_add(1);
    }
}

impl Ledger {
    /// The shard's seats.
    pub fn seats(&self) -> &Seats {
        &self.seats
    }

    /// Whether a waiting task needs a seat and has none. It is then queued for one.
    pub(crate) fn hold_if_unseated(&mut self, id: TaskId) -> bool {
        let job = &self.jobs[&id.job];
        let Some(limit) = job.tasks[&id].spec.options.seat() else { return false };
        if let Some(claim) = self.seats.claims.get(&id) {
            return claim.must_wait();
        }
        self.seats.arrivals += 1;
        let place = (Reverse(job.options.priority), self.seats.arrivals);
        self.seats.enqueue(id, limit.into(), job.user.clone(), place);
        true
    }

    /// Takes in shard 0's answer. The seats that no task waits for any longer go back at once.
    pub(crate) fn take_seats(&mut self, limit: &str, told: Option<SeatTally>) {
        let Some(state) = self.seats.limits.get_mut(limit) else { return };
        let Some(told) = told else { return self.refuse_waiting(limit) };
        state.tally = state.tally.merged(told);
        let free = state.tally.held().saturating_sub(state.taken);
        let seated = free.min(state.waiting).min(STEP_TASKS);
        state.taken += seated;
        state.tally.returned += free - seated;
        for _ in 0..seated {
            let task = self.seats.first_waiting(limit).expect("the waiting tasks are counted");
            let claim = self.seats.withdraw(task).expect("a waiting task has a claim");
            self.seats.limits[limit].last_served = claim.user.clone();
            self.seats.claims.insert(task, SeatClaim { place: None, ..claim });
            self.effects.push(Effect::Ready(task));
        }
    }

    /// A misspelt name must not run without a limit, nor wait for ever.
    fn refuse_waiting(&mut self, limit: &str) {
        for _ in 0..STEP_TASKS {
            let Some(task) = self.seats.first_waiting(limit) else { break };
            self.seats.withdraw(task);
            self.end(task, Failure::from(Refusal::NoSuchLimit { name: limit.into() }).into());
        }
        let state = &self.seats.limits[limit];
        if state.waiting == 0 && state.taken == 0 {
            self.seats.limits.remove(limit);
        }
    }

    pub(crate) fn free_seats(&mut self, stopped: Vec<AttemptId>) {
        for attempt in stopped {
            let Some((limit, _)) = self.seats.stopping.remove(&attempt) else { continue };
            let claim = self.seats.claims.get_mut(&attempt.task);
            match claim.and_then(|it| it.occupant.take_if(|it| *it == attempt)) {
                Some(_) => self.effects.push(Effect::Ready(attempt.task)),
                None => self.seats.give_back(&limit),
            }
        }
    }

    /// Ends the claims of the attempts and tasks that the latest command has ended. If that was an attempt's
    /// own report that it has finished or been parked, this is the attempt that `has_finished`.
    pub(crate) fn review_seats(&mut self, has_finished: Option<AttemptId>) {
        if self.seats.claims.is_empty() {
            return;
        }
        for effect in &self.effects {
            let (task, may_run) = match *effect {
                Effect::Retired { attempt, node } | Effect::Fenced { attempt, node } => {
                    (attempt.task, (has_finished != Some(attempt)).then_some((attempt, node)))
                }
                Effect::Ended(task) => (task, None),
                _ => continue,
            };
            let Some(claim) = self.seats.claims.get(&task).cloned() else { continue };
            let is_kept = claim.place.is_none() && self.keeps_its_seat(task);
            if is_kept {
                self.seats.claims[&task].occupant = may_run.map(|it| it.0);
            } else {
                self.seats.withdraw(task);
            }
            match may_run {
                _ if claim.must_wait() => {}
                Some((attempt, node)) => {
                    _ = self.seats.stopping.insert(attempt, (claim.limit, node))
                }
                None if is_kept => {}
                None => self.seats.give_back(&claim.limit),
            }
        }
    }

    /// Whether a task that has lost its attempt is still under way.
    fn keeps_its_seat(&self, id: TaskId) -> bool {
        let task = self.task(id).filter(|it| it.decided().is_none());
        task.is_some_and(|task| {
            task.has_children()
                || task.state == TaskState::Parked
                || !task.spec.args.tasks.is_empty()
                || self.jobs[&id.job].has_history(id)
        })
    }

    /// Changes a live job's priority, and with it the places of its tasks that wait for seats.
    pub(crate) fn set_priority(&mut self, id: JobId, priority: Priority) {
        if self.job(id).is_none_or(|job| job.outcome().is_some()) {
            return;
        }
        self.live_job_mut(id).options.priority = priority;
        self.effects.push(Effect::Reprioritized(id));
        let claims = self.seats.claims.range(id.root()..=id.root().with_key([u8::MAX; 16]));
        let waiting = Vec::from_iter(claims.filter_map(|(&task, it)| Some((task, it.place?.1))));
        for (task, arrival) in waiting {
            let SeatClaim { limit, user, .. } =
                self.seats.withdraw(task).expect("it was just listed");
            self.seats.enqueue(task, limit, user, (Reverse(priority), arrival));
        }
    }
}
