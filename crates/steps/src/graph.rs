//! Which steps may start: those that wait for no other, and have room in their pool.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, BinaryHeap, HashMap},
};

use crate::{Plan, Result};

/// Steps that each list the other's files have no right order, and would be moved for ever.
const MAX_MOVES: usize = 16;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum State {
    /// It waits, is ready or runs.
    #[default]
    Open,
    /// It has failed, but may yet run again.
    Held,
    Succeeded,
    Failed,
}

/// Why one step comes after another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Link {
    /// They change the same path, and either could be first.
    Turn,
    /// It listed a folder that the other adds to, and some of the new names matter to it.
    Listing,
    /// It uses what the other makes.
    Need,
}

#[derive(Clone, Default)]
struct Vertex {
    state: State,
    after: Vec<usize>,
    before: Vec<usize>,
    /// How many of `after` have yet to succeed.
    waits_for: usize,
    /// The cost of the longest path that begins with it.
    rank: u64,
    pool: Option<usize>,
    /// The pool in which it takes turns at a file. It needs room in both.
    turn: Option<usize>,
}

/// The highest rank goes first, and then the earliest step.
type Queue = BinaryHeap<(u64, Reverse<usize>)>;

struct Pool {
    room: u32,
    queue: Queue,
}

pub(crate) struct Graph {
    vertices: Vec<Vertex>,
    pools: Vec<Pool>,
    ready: Queue,
    /// The links that the plan lacks, by the earlier step and the later.
    added: HashMap<(usize, usize), Link>,
    /// Every [`Link::Listing`] since its later step was last moved. None is made twice.
    listings: BTreeSet<(usize, usize)>,
    /// How often each step has been moved for the sake of a listing. That is bounded, so every run ends.
    move_counts: HashMap<usize, usize>,
}

impl Graph {
    pub(crate) fn new(plan: &Plan) -> Result<Self> {
        let vertices = vec![Vertex::default(); plan.steps.len()];
        let mut graph = Self {
            vertices,
            pools: Vec::new(),
            ready: Queue::new(),
            added: HashMap::new(),
            listings: BTreeSet::new(),
            move_counts: HashMap::new(),
        };
        for &depth in &plan.pools {
            graph.add_pool(if depth == 0 { u32::MAX } else { depth });
        }
        for (index, step) in plan.steps.iter().enumerate() {
            let pool = step.action.as_ref().and_then(|it| it.pool).map(|pool| pool as usize);
            if pool.is_some_and(|pool| pool >= plan.pools.len())
                || step.after.iter().any(|&earlier| earlier as usize >= plan.steps.len())
            {
                return Err(format!("step {index} names a step or a pool that the plan lacks"));
            }
            graph.vertices[index].pool = pool;
            step.after.iter().for_each(|&earlier| graph.link(earlier as usize, index));
        }
        graph.rank(plan)?;
        (0..plan.steps.len()).for_each(|it| graph.queue_if_ready(it));
        Ok(graph)
    }

    fn rank(&mut self, plan: &Plan) -> Result<()> {
        let mut unranked = Vec::from_iter(self.vertices.iter().map(|it| it.before.len()));
        let mut due = Vec::from_iter((0..unranked.len()).filter(|&step| unranked[step] == 0));
        while let Some(step) = due.pop() {
            let rest = self.vertices[step].before.iter().map(|&it| self.vertices[it].rank).max();
            let cost = plan.steps[step].action.as_ref().map_or(0, |it| it.cost.max(1));
            self.vertices[step].rank = cost.saturating_add(rest.unwrap_or(0));
            for &earlier in &self.vertices[step].after {
                unranked[earlier] -= 1;
                due.extend((unranked[earlier] == 0).then_some(earlier));
            }
        }
        if unranked.iter().any(|&count| count > 0) {
            return Err("the plan's steps have a cycle".into());
        }
        Ok(())
    }

    pub(crate) fn rank_of(&self, step: usize) -> u64 {
        self.vertices[step].rank
    }

    pub(crate) fn state(&self, step: usize) -> State {
        self.vertices[step].state
    }

    pub(crate) fn after(&self, step: usize) -> &[usize] {
        &self.vertices[step].after
    }

    pub(crate) fn add_pool(&mut self, depth: u32) -> usize {
        self.pools.push(Pool { room: depth, queue: Queue::new() });
        self.pools.len() - 1
    }

    fn has_ended(&self, step: usize) -> bool {
        matches!(self.state(step), State::Succeeded | State::Failed)
    }

    fn link(&mut self, earlier: usize, later: usize) {
        self.vertices[later].after.push(earlier);
        self.vertices[earlier].before.push(later);
        self.vertices[later].waits_for += usize::from(!self.has_ended(earlier));
    }

    fn link_between(&self, earlier: usize, later: usize) -> Link {
        self.added.get(&(earlier, later)).copied().unwrap_or(Link::Need)
    }

    /// Makes a step that is not queued come after one that is not among its [`Self::descendants`] by
    /// such links. Returns whether that is new.
    pub(crate) fn order(&mut self, earlier: usize, later: usize, link: Link) -> bool {
        if link == Link::Listing && !self.listings.insert((earlier, later)) {
            return false;
        } else if link == Link::Need && !self.listings.is_empty() {
            self.give_way(&[earlier].into(), later);
        }
        if let Some(known) = self.added.get_mut(&(earlier, later)) {
            *known = link.max(*known);
            return false;
        }
        self.added.insert((earlier, later), link);
        self.link(earlier, later);
        true
    }

    /// Lets a step that listed too soon come after `makers`, even those that were put after it for
    /// their own listings. Each of these is moved again if it turns out to need the step's files.
    pub(crate) fn make_way_for_lister(&mut self, step: usize, makers: &BTreeSet<usize>) {
        let count = *self.move_counts.entry(step).and_modify(|it| *it += 1).or_default();
        if count <= MAX_MOVES.min(2 * self.move_counts.len()) {
            self.give_way(makers, step);
            self.listings.retain(|it| it.1 != step || self.added.get(it) == Some(&Link::Listing));
        }
    }

    /// Drops the listings' links that follow `later`, if they would keep it from coming after `earlier`.
    fn give_way(&mut self, earlier: &BTreeSet<usize>, later: usize) {
        let followers = BTreeSet::from_iter(self.descendants(later, Link::Listing).into_keys());
        let is_in_the_way = !followers.is_disjoint(earlier);
        for &step in followers.iter().filter(|_| is_in_the_way) {
            for lister in self.vertices[step].before.clone() {
                if self.link_between(step, lister) == Link::Listing {
                    self.unlink(step, lister);
                }
            }
        }
    }

    /// Lets go of the steps that wait only because of their listings. Returns whether any did.
    pub(crate) fn stop_waiting_for_listings(&mut self) -> bool {
        let mut links = self.listings.clone();
        links.retain(|it| self.added.get(it) == Some(&Link::Listing) && !self.has_ended(it.0));
        links.iter().for_each(|&(earlier, later)| self.unlink(earlier, later));
        !links.is_empty()
    }

    /// What has been seen cannot be unseen, so a link from a step that has ended only becomes weaker.
    fn unlink(&mut self, earlier: usize, later: usize) {
        if self.has_ended(earlier) {
            self.added.insert((earlier, later), Link::Turn);
            return;
        }
        self.added.remove(&(earlier, later));
        self.vertices[earlier].before.retain(|&it| it != later);
        self.vertices[later].after.retain(|&it| it != earlier);
        self.vertices[later].waits_for -= 1;
        self.queue_if_ready(later);
    }

    /// `step` and all that follow it by links no weaker than `least`, each with the step through which
    /// it does.
    pub(crate) fn descendants(&self, step: usize, least: Link) -> HashMap<usize, usize> {
        self.descendants_of_all(vec![step], least)
    }

    fn descendants_of_all(&self, mut to_visit: Vec<usize>, least: Link) -> HashMap<usize, usize> {
        let mut found = HashMap::from_iter(to_visit.iter().map(|&it| (it, it)));
        while let Some(step) = to_visit.pop() {
            let all = self.vertices[step].before.iter();
            for &later in all.filter(|&&it| self.link_between(step, it) >= least) {
                found.entry(later).or_insert_with(|| {
                    to_visit.push(later);
                    step
                });
            }
        }
        found
    }

    /// Lets `steps` and all that follow them run again, and take their turns afresh. No step may be
    /// under way. Gives the state that each had.
    pub(crate) fn reopen(&mut self, steps: Vec<usize>) -> Vec<(usize, State)> {
        let mut steps = Vec::from_iter(self.descendants_of_all(steps, Link::Turn).into_keys());
        steps.sort_unstable();
        let states = Vec::from_iter(steps.iter().map(|&it| (it, self.state(it))));
        for &step in &steps {
            self.vertices[step].state = State::Open;
        }
        let is_void =
            |key: &(_, _), link: &mut _| *link == Link::Turn && steps.binary_search(&key.1).is_ok();
        let void = HashMap::<_, _>::from_iter(self.added.extract_if(is_void));
        for (step, vertex) in self.vertices.iter_mut().enumerate() {
            vertex.after.retain(|&it| !void.contains_key(&(it, step)));
            vertex.before.retain(|&it| !void.contains_key(&(step, it)));
        }
        for &step in &steps {
            // A failure stops only the steps that were already waiting for it.
            let is_awaited = |it: &&usize| match self.state(**it) {
                State::Failed => !self.added.contains_key(&(**it, step)),
                state => state != State::Succeeded,
            };
            self.vertices[step].waits_for = self.after(step).iter().filter(is_awaited).count();
        }
        self.ready.clear();
        self.pools.iter_mut().for_each(|pool| pool.queue.clear());
        (0..self.vertices.len()).for_each(|step| self.queue_if_ready(step));
        states
    }

    pub(crate) fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    fn queue_if_ready(&mut self, step: usize) {
        let vertex = &self.vertices[step];
        if vertex.state == State::Open && vertex.waits_for == 0 {
            self.ready.push((vertex.rank, Reverse(step)));
        }
    }

    /// Takes the most urgent step that may start. It must later be ended, or put back.
    pub(crate) fn take(&mut self) -> Option<usize> {
        loop {
            let entry @ (_, Reverse(step)) = self.ready.pop()?;
            let Some(full) = self.pools_of(step).find(|&it| self.pools[it].room == 0) else {
                self.pools_of(step).for_each(|it| self.pools[it].room -= 1);
                return Some(step);
            };
            self.pools[full].queue.push(entry);
            // It may have been woken for the room in its other pool, which the next step can have.
            for pool in self.pools_of(step) {
                if self.pools[pool].room > 0 {
                    self.ready.extend(self.pools[pool].queue.pop());
                }
            }
        }
    }

    fn pools_of(&self, step: usize) -> impl Iterator<Item = usize> + use<> {
        self.vertices[step].pool.into_iter().chain(self.vertices[step].turn)
    }

    fn leave_pool(&mut self, step: usize) {
        if self.state(step) != State::Held {
            for pool in self.pools_of(step) {
                self.pools[pool].room += 1;
                self.ready.extend(self.pools[pool].queue.pop());
            }
        }
    }

    /// Lets a step be taken again, perhaps only in its `turn`.
    pub(crate) fn put_back(&mut self, step: usize, turn: Option<usize>) {
        self.leave_pool(step);
        self.vertices[step].turn = turn.or(self.vertices[step].turn);
        self.vertices[step].state = State::Open;
        self.queue_if_ready(step);
    }

    /// Gives up a step's room in its pool. It must still be ended, or put back.
    pub(crate) fn hold(&mut self, step: usize) {
        self.leave_pool(step);
        self.vertices[step].state = State::Held;
    }

    pub(crate) fn fail(&mut self, step: usize) {
        self.leave_pool(step);
        self.vertices[step].state = State::Failed;
    }

    pub(crate) fn succeed(&mut self, step: usize) {
        self.leave_pool(step);
        self.vertices[step].state = State::Succeeded;
        for later in self.vertices[step].before.clone() {
            self.vertices[later].waits_for -= 1;
            self.queue_if_ready(later);
        }
    }
}
