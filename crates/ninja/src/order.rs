//! Finds the edges that some targets need, and puts them in order.

use std::collections::VecDeque;

use crate::{EdgeId, Error, Manifest, PathId, Result};

/// A longer cycle is shown by its two ends.
const SHOWN_PATHS: usize = 40;

#[derive(Clone, Copy)]
enum Mark {
    Unseen,
    /// It is at this depth of the stack.
    Open(usize),
    Ordered,
}

/// An edge whose inputs are being visited.
struct Visit {
    edge: EdgeId,
    /// The output by which it was reached.
    output: PathId,
    next_input: usize,
}

impl Manifest {
    /// The edges that `targets` and their validations need, each after those that make its inputs.
    /// It fails if they have a cycle.
    pub fn order(&self, targets: &[PathId]) -> Result<Vec<EdgeId>> {
        self.walk(targets, true)
    }

    /// The same, for only what the targets are made from.
    pub fn order_without_validations(&self, targets: &[PathId]) -> Result<Vec<EdgeId>> {
        self.walk(targets, false)
    }

    fn walk(&self, targets: &[PathId], with_validations: bool) -> Result<Vec<EdgeId>> {
        let mut marks = vec![Mark::Unseen; self.edges.len()];
        let mut wanted = VecDeque::from_iter(targets.iter().copied());
        let (mut stack, mut order) = (Vec::<Visit>::new(), Vec::new());
        loop {
            let path = match stack.last_mut() {
                None => match wanted.pop_front() {
                    Some(target) => target,
                    None => return Ok(order),
                },
                Some(visit) => {
                    let edge = self.edge(visit.edge);
                    let Some(&input) = edge.inputs.get(visit.next_input) else {
                        marks[visit.edge.index()] = Mark::Ordered;
                        order.push(visit.edge);
                        wanted.extend(edge.validations.iter().filter(|_| with_validations));
                        stack.pop();
                        continue;
                    };
                    visit.next_input += 1;
                    input
                }
            };
            let Some(edge) = self.producer(path) else { continue };
            match marks[edge.index()] {
                Mark::Ordered => {}
                Mark::Open(depth) => {
                    return Err(self.cycle(
                        edge,
                        path,
                        stack[depth + 1..].iter().map(|it| it.output),
                    ));
                }
                Mark::Unseen => {
                    marks[edge.index()] = Mark::Open(stack.len());
                    stack.push(Visit { edge, output: path, next_input: 0 });
                }
            }
        }
    }

    /// The error for a cycle that leads from `start`, which `edge` makes, through `between` and back.
    pub fn cycle(
        &self,
        edge: EdgeId,
        start: PathId,
        between: impl Iterator<Item = PathId>,
    ) -> Error {
        let paths = [start].into_iter().chain(between).chain([start]);
        let mut paths = Vec::from_iter(paths.map(|path| self.path(path)));
        if paths.len() > SHOWN_PATHS {
            paths.splice(SHOWN_PATHS / 2..paths.len() - SHOWN_PATHS / 2, ["..."]);
        }
        Error::at(self.place(edge), format!("dependency cycle: {}", paths.join(" -> ")))
    }
}
