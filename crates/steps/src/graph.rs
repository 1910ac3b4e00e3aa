//! Which steps may start: those that are wanted, wait for no other, and have room in their pool.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, HashMap},
    mem,
};

use crate::{Plan, Result};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum State {
    #[default]
    Unwanted,
    /// It waits, is ready or runs.
    Open,
    Succeeded,
    Failed,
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
}

impl Graph {
    pub(crate) fn new(plan: &Plan) -> Result<Self> {
        let vertices = vec![Vertex::default(); plan.steps.len()];
        let mut graph = Self { vertices, pools: Vec::new(), ready: Queue::new() };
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
        (0..plan.steps.len()).filter(|&it| !plan.steps[it].on_demand).for_each(|it| graph.want(it));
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

    fn link(&mut self, earlier: usize, later: usize) {
        self.vertices[later].after.push(earlier);
        if matches!(self.state(earlier), State::Unwanted | State::Open) {
            self.vertices[earlier].before.push(later);
            self.vertices[later].waits_for += 1;
        }
    }

    /// Makes a step that has been taken come after one that is not among its [`Self::descendants`].
    pub(crate) fn order(&mut self, earlier: usize, taken: usize) {
        self.link(earlier, taken);
        self.want(earlier);
    }

    /// `step` and all that wait for it, each with the step through which it does.
    pub(crate) fn descendants(&self, step: usize) -> HashMap<usize, usize> {
        let (mut found, mut to_visit) = (HashMap::from([(step, step)]), vec![step]);
        while let Some(step) = to_visit.pop() {
            for &later in &self.vertices[step].before {
                found.entry(later).or_insert_with(|| {
                    to_visit.push(later);
                    step
                });
            }
        }
        found
    }

    fn want(&mut self, step: usize) {
        let mut to_visit = vec![step];
        while let Some(step) = to_visit.pop() {
            if self.state(step) == State::Unwanted {
                self.vertices[step].state = State::Open;
                to_visit.extend(&self.vertices[step].after);
                self.queue_if_ready(step);
            }
        }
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
            let Some(pool) = self.vertices[step].pool else { return Some(step) };
            let pool = &mut self.pools[pool];
            if pool.room > 0 {
                pool.room -= 1;
                return Some(step);
            }
            pool.queue.push(entry);
        }
    }

    fn leave_pool(&mut self, step: usize) {
        if let Some(pool) = self.vertices[step].pool {
            self.pools[pool].room += 1;
            self.ready.extend(self.pools[pool].queue.pop());
        }
    }

    /// Lets a step be taken again, perhaps in another pool.
    pub(crate) fn put_back(&mut self, step: usize, pool: Option<usize>) {
        self.leave_pool(step);
        self.vertices[step].pool = pool.or(self.vertices[step].pool);
        self.queue_if_ready(step);
    }

    pub(crate) fn fail(&mut self, step: usize) {
        self.leave_pool(step);
        self.vertices[step].state = State::Failed;
    }

    pub(crate) fn succeed(&mut self, step: usize) {
        self.leave_pool(step);
        self.vertices[step].state = State::Succeeded;
        for later in mem::take(&mut self.vertices[step].before) {
            self.vertices[later].waits_for -= 1;
            self.queue_if_ready(later);
        }
    }
}
