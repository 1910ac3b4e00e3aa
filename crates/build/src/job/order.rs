//! Which of a job's steps came after which, and so whose results depend on whose.

use ahash::AHashSet;
use kiln_steps::Plan;

pub struct Order {
    after: Vec<Vec<u32>>,
    /// The steps whose results do not count.
    void: AHashSet<u32>,
}

impl Order {
    pub fn of(plan: &Plan) -> Self {
        let mut order = Self { after: vec![Vec::new(); plan.steps.len()], void: AHashSet::new() };
        plan.steps.iter().zip(0..).for_each(|(step, index)| order.add(index, &step.after));
        order
    }

    pub fn add(&mut self, step: u32, before: &[u32]) {
        for &earlier in before {
            let Some(after) = self.after.get_mut(earlier as usize) else { continue };
            after.push(step);
            if self.is_void(earlier) {
                self.make_void(step);
            }
        }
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
