//! Which of a job's steps came after which, and so whose results depend on whose.

use ahash::{AHashMap, AHashSet};
use kiln_steps::Plan;

pub struct Order {
    after: Vec<Vec<u32>>,
    before: Vec<Vec<u32>>,
    /// The last moment of each step whose result has been dated.
    ended_ns: AHashMap<u32, i64>,
    /// The steps whose results do not count.
    void: AHashSet<u32>,
}

impl Order {
    pub fn of(plan: &Plan) -> Self {
        let (after, (ended_ns, void)) = (vec![Vec::new(); plan.steps.len()], Default::default());
        let mut order = Self { before: after.clone(), after, ended_ns, void };
        plan.steps.iter().zip(0..).for_each(|(step, index)| order.add(index, &step.after));
        order
    }

    pub fn add(&mut self, step: u32, before: &[u32]) {
        for &earlier in before {
            let Some(after) = self.after.get_mut(earlier as usize) else { continue };
            after.push(step);
            self.before[step as usize].push(earlier);
            if self.is_void(earlier) {
                self.make_void(step);
            }
        }
    }

    pub fn end(&mut self, step: u32, time_ns: i64) {
        self.ended_ns.insert(step, time_ns);
    }

    /// The last moment of the steps that this one followed.
    pub fn began_ns(&self, step: u32) -> Option<i64> {
        let (mut unvisited, mut found) = (vec![step], AHashSet::new());
        while let Some(step) = unvisited.pop() {
            let new = self.before[step as usize].iter().filter(|&&it| found.insert(it));
            unvisited.extend(new.filter(|it| !self.ended_ns.contains_key(it)));
        }
        found.iter().filter_map(|it| self.ended_ns.get(it)).copied().max()
    }

    pub fn is_void(&self, step: u32) -> bool {
        self.void.contains(&step)
    }

    /// Throws away the results of a step and of all that follow it.
    pub fn make_void(&mut self, step: u32) {
        let mut unvisited = vec![step];
        while let Some(step) = unvisited.pop() {
            if self.void.insert(step) {
                unvisited.extend(&self.after[step as usize]);
            }
        }
    }

    pub fn with_followers(&self, mut unvisited: Vec<u32>) -> AHashSet<u32> {
        let mut found = AHashSet::from_iter(unvisited.iter().copied());
        while let Some(step) = unvisited.pop() {
            unvisited.extend(self.after[step as usize].iter().filter(|&&it| found.insert(it)));
        }
        found
    }

    pub fn has_void(&self) -> bool {
        !self.void.is_empty()
    }
}
