//! The ready steps: which goes next, and whether the farm would help with them.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

use ahash::AHashMap;
use kiln_ninja::{EdgeId, Manifest};

/// About what it costs to connect, send files and fetch results, however many steps there are.
const FARM_OVERHEAD: Duration = Duration::from_millis(500);

/// Work that the farm may have done already is sent once it is more than this many cores get through
/// in the time of its longest step. So an edit of a few files stays here, even on a large machine.
const CORES_FOR_REUSE: u32 = 4;
const SENT_AT_ONCE: usize = 64;
/// A longer canary would hold up a build whose other steps are all reused.
const MAX_CANARY_COST: Duration = Duration::from_millis(1500);

/// Where a ready step is to run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Route {
    Here,
    /// On the farm if that would help, and otherwise here.
    Either,
    Farm,
    /// Here, after a try on the farm.
    Back,
    /// Here, unless the farm comes back first.
    Unsent,
}

/// Why a step has to run, as far as that says where it should.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// A source is newer, so it may have a mistake. After a change of branch, the farm may have the result.
    Edit,
    /// This build has just run a step that makes one of its inputs, so nobody has its result.
    NewInput,
    /// Its output is missing.
    Missing,
    Other,
}

/// A ready step. The greatest goes first, in the order that Ninja 1.13 uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    /// A step that failed on the farm goes before all others, so that its error is soon shown.
    pub is_urgent: bool,
    pub steps_after: u32,
    pub id: Reverse<EdgeId>,
    pub pool: Option<usize>,
    pub route: Route,
    pub cause: Cause,
    /// About how long it takes.
    pub cost: Duration,
}

impl Ticket {
    fn reusable_cost(&self) -> Duration {
        if self.cause == Cause::NewInput { Duration::ZERO } else { self.cost }
    }
}

struct Pool {
    free_count: usize,
    delayed: BinaryHeap<Ticket>,
}

pub struct Queue {
    /// A step holds its place in a pool from when it leaves `delayed` until it ends, wherever it runs.
    pools: Vec<Pool>,
    here: BinaryHeap<Ticket>,
    either: BinaryHeap<Ticket>,
    for_farm: Vec<Ticket>,
    on_farm: AHashMap<EdgeId, Ticket>,
    /// The cost of all the steps in `either`, `for_farm` and `on_farm`.
    backlog: Duration,
    /// The cost of the steps in `either` whose results the farm may have.
    reusable: Duration,
    has_had_canary: bool,
    /// The greatest cost that has been in `either` since it was last empty.
    longest: Duration,
    /// How many steps this machine can really run at once.
    core_count: u32,
}

impl Queue {
    pub fn new(manifest: &Manifest, core_count: usize) -> Self {
        let pools = manifest.pools().iter().map(|it| Pool {
            free_count: if it.depth == 0 { usize::MAX } else { it.depth as usize },
            delayed: BinaryHeap::new(),
        });
        Self {
            pools: pools.collect(),
            here: BinaryHeap::new(),
            either: BinaryHeap::new(),
            for_farm: Vec::new(),
            on_farm: AHashMap::new(),
            backlog: Duration::ZERO,
            reusable: Duration::ZERO,
            has_had_canary: false,
            longest: Duration::ZERO,
            core_count: core_count.max(1) as u32,
        }
    }

    pub fn push(&mut self, ticket: Ticket) {
        match ticket.pool {
            Some(pool) => self.pools[pool].delayed.push(ticket),
            None => self.admit(ticket),
        }
    }

    /// Gives the free places in pools to the best of the steps that wait for them.
    pub fn fill_pools(&mut self) {
        for pool in 0..self.pools.len() {
            while self.pools[pool].free_count > 0
                && let Some(ticket) = self.pools[pool].delayed.pop()
            {
                self.pools[pool].free_count -= 1;
                self.admit(ticket);
            }
        }
    }

    /// Frees the place of a step that has ended.
    pub fn leave_pool(&mut self, pool: Option<usize>) {
        if let Some(pool) = pool {
            self.pools[pool].free_count += 1;
        }
    }

    /// Sets the steps that could run in either place aside for the farm, if that would help.
    ///
    /// After an edit, the first time, it keeps the quickest of them here as a *canary*, and returns that. A
    /// mistake in a header breaks nearly all that include it, and then shows as soon as it would under Ninja.
    pub fn divide(&mut self) -> Option<EdgeId> {
        // No farm is quicker than the longest step. So unless the work is more than this machine
        // gets through in that time, as it is not after one edit, only reuse can gain anything.
        let is_much = self.backlog / self.core_count > self.longest + FARM_OVERHEAD;
        if self.either.is_empty()
            || !is_much && !self.may_gain_by_reuse((self.reusable, self.longest))
        {
            return None;
        }
        let edited = self.either.iter().filter(|it| it.cause == Cause::Edit);
        let canary =
            edited.min_by_key(|it| it.cost).filter(|it| it.cost <= MAX_CANARY_COST).copied();
        let canary = canary.filter(|_| !std::mem::replace(&mut self.has_had_canary, true));
        self.for_farm.extend(self.either.drain().filter(|&it| Some(it) != canary));
        self.reusable = Duration::ZERO;
        let canary = canary?;
        self.backlog -= canary.cost;
        self.here.push(Ticket { is_urgent: true, route: Route::Here, ..canary });
        Some(canary.id.0)
    }

    /// Whether to look on the farm for the results of steps that have this total cost, and this greatest.
    pub fn may_gain_by_reuse(&self, (total, longest): (Duration, Duration)) -> bool {
        total / CORES_FOR_REUSE > longest + FARM_OVERHEAD && total / self.core_count > FARM_OVERHEAD
    }

    pub fn has_any_for_farm(&self) -> bool {
        !self.for_farm.is_empty()
    }

    /// Takes the next steps to send, the longest first. The rest wait a turn, so that the build can
    /// connect and hear of results meanwhile.
    pub fn take_for_farm(&mut self) -> Vec<Ticket> {
        self.for_farm.sort_by_key(|&it| (it.steps_after, it.cost, it));
        let mut taken = self.for_farm.split_off(self.for_farm.len().saturating_sub(SENT_AT_ONCE));
        taken.reverse();
        self.on_farm.extend(taken.iter().map(|&it| (it.id.0, it)));
        taken
    }

    /// Takes the best step to start on this machine.
    pub fn take_for_here(&mut self) -> Option<Ticket> {
        if self.here.peek() > self.either.peek() {
            return self.here.pop();
        }
        self.either.pop().inspect(|it| {
            self.backlog -= it.cost;
            self.reusable -= it.reusable_cost();
        })
    }

    /// Notes that the farm can be used again.
    pub fn resume_sending(&mut self) {
        for ticket in std::mem::take(&mut self.here) {
            let route = if ticket.route == Route::Unsent { Route::Farm } else { ticket.route };
            self.admit(Ticket { route, ..ticket });
        }
    }

    pub fn has_any_on_farm(&self) -> bool {
        !self.on_farm.is_empty()
    }

    /// Notes that the farm has answered for a step.
    pub fn take_back(&mut self, id: EdgeId) -> Ticket {
        let ticket = self.on_farm.remove(&id).expect("the farm answers once for each step");
        self.backlog -= ticket.cost;
        ticket
    }

    /// Queues a step that has its place in a pool, if it needs one.
    pub fn admit(&mut self, ticket: Ticket) {
        match ticket.route {
            Route::Here | Route::Back | Route::Unsent => return self.here.push(ticket),
            Route::Farm => self.for_farm.push(ticket),
            Route::Either => {
                let others = if self.either.is_empty() { Duration::ZERO } else { self.longest };
                self.longest = others.max(ticket.cost);
                self.reusable += ticket.reusable_cost();
                self.either.push(ticket);
            }
        }
        self.backlog += ticket.cost;
    }
}
