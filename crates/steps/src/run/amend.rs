//! Adds the outputs and inputs that are discovered while the build runs.

use std::{collections::BTreeSet, iter, mem};

use super::Run;
use crate::{Item, Result, folders::Found, graph::Link};

impl Run<'_> {
    /// Applies the files of amendments that `step` has made.
    pub(super) fn read_amendments(&mut self, step: usize) -> Result<()> {
        let plan = self.plan;
        for file in &plan.steps[step].outputs {
            let Some(amended) = self.amended.get(&plan.rooted(file)).cloned() else { continue };
            let view = self.view_at_end(step);
            let (_, found) = self.folders.resolve(&view, plan.names(file))?;
            let Found::Item(Item::File { blob, .. }) = found else {
                return Err(format!("loading '{file}': its step did not make it"));
            };
            let mut unmentioned = BTreeSet::from_iter(amended);
            for amendment in self.folders.store.amendments(file, blob)? {
                // The file may also speak of steps that had no need to run.
                let output = &amendment.output;
                let Some(&amended) = self.producers.get(&plan.rooted(output)) else { continue };
                if !unmentioned.remove(&amended) {
                    return Err(format!(
                        "{file}: it mentions '{output}' twice, or should not at all"
                    ));
                }
                for output in &amendment.outputs {
                    if *self.producers.entry(plan.rooted(output)).or_insert(amended) != amended {
                        return Err(format!("{file}: multiple rules generate {output}"));
                    }
                }
                self.steps[amended].new_inputs = amendment.inputs;
            }
            if let Some(&step) = unmentioned.first() {
                return Err(format!("{file}: '{}' is not mentioned in it", self.name(step)));
            }
        }
        Ok(())
    }

    /// This is put off until a step is otherwise ready, since another file may yet say who makes
    /// those inputs.
    pub(super) fn order_after_new_inputs(&mut self, step: usize) -> Result<()> {
        let descendants = self.graph.descendants(step, Link::Need);
        for input in mem::take(&mut self.steps[step].new_inputs) {
            match self.producers.get(&self.plan.rooted(&input)) {
                Some(&producer) if descendants.contains_key(&producer) => {
                    let towards = |it: &usize| (*it != step).then(|| descendants[it]);
                    let cycle = iter::once(step).chain(iter::successors(Some(producer), towards));
                    let names = Vec::from_iter(cycle.map(|it| self.name(it)));
                    return Err(format!("dependency cycle: {}", names.join(" -> ")));
                }
                Some(&producer) => _ = self.graph.order(producer, step, Link::Need),
                None => {
                    let (_, found) =
                        self.folders.resolve(&self.accepted, self.plan.names(&input))?;
                    if matches!(found, Found::Nothing) {
                        let name = self.name(step);
                        return Err(format!(
                            "'{input}', needed by '{name}', is missing, and no step makes it"
                        ));
                    }
                }
            }
        }
        Ok(())
    }
}
