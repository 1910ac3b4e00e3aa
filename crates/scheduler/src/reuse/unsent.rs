//! The order in which one user's tasks are searched for.
//!
//! A large job spawns faster than it can be looked up, and each task that misses takes a free slot at
//! once. So this order decides which tasks get an idle farm, and it must be the one that placement would
//! choose (`journal/cold-start.md`).
//!
//! Queries wait in one line. A *ranked* query only holds a place there for its job, and that place goes
//! to whichever of the job's ranked queries is then the most urgent. So no job gains on another.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
};

use kiln_types::JobId;

use super::SearchQuery;
use crate::{WaitingTask, queue::QueuePosition};

#[derive(Default)]
pub(super) struct UnsentQueries {
    line: VecDeque<Place>,
    /// It has one query for each of the line's places that are held for a job.
    ranked: BTreeMap<(JobId, QueuePosition), SearchQuery>,
    arrivals: u64,
}

enum Place {
    Query(Box<SearchQuery>),
    HeldFor(JobId),
}

impl UnsentQueries {
    /// A query that a task may repeat must go here, or urgent tasks could keep the rest out for ever.
    pub(super) fn push(&mut self, query: SearchQuery) {
        self.line.push_back(Place::Query(Box::new(query)));
    }

    pub(super) fn push_ranked(&mut self, query: SearchQuery, waiting: &WaitingTask) {
        self.arrivals += 1;
        let (job, length) = (waiting.task.job, Reverse(waiting.length));
        let position = QueuePosition { tier: waiting.tier, length, arrival: self.arrivals };
        self.ranked.insert((job, position), query);
        self.line.push_back(Place::HeldFor(job));
    }

    pub(super) fn is_empty(&self) -> bool {
        self.line.is_empty()
    }

    pub(super) fn first(&self) -> Option<&SearchQuery> {
        match self.line.front()? {
            Place::Query(query) => Some(query),
            Place::HeldFor(job) => self.ranked.get(&self.most_urgent(*job)?),
        }
    }

    pub(super) fn pop(&mut self) -> Option<SearchQuery> {
        match self.line.pop_front()? {
            Place::Query(query) => Some(*query),
            Place::HeldFor(job) => self.ranked.remove(&self.most_urgent(job)?),
        }
    }

    fn most_urgent(&self, job: JobId) -> Option<(JobId, QueuePosition)> {
        self.ranked.range((job, QueuePosition::FIRST)..).next().map(|(&key, _)| key)
    }
}
