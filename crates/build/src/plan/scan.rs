//! Finds the edges that some paths need, and judges each after those that make its inputs.

use std::{fs, time::Duration};

use kiln_ninja::{Deps, EdgeId, PathId, canonical};

use super::{Distance, Origin, Plan, State};
use crate::{
    error::{Error, Result},
    logs::Logs,
    project::{Project, Step},
};

/// A compile that has never run is taken to need a millisecond more for this much of its source.
const SOURCE_BYTES_PER_MS: u64 = 16;
/// A larger source is mostly data.
const MAX_SOURCE_BYTES: u64 = 1 << 20;

/// An edge whose inputs are being visited. These are kept on the heap, as a graph may be very deep.
struct Visit {
    id: EdgeId,
    /// The output by which it was reached.
    output: PathId,
    /// `None` until its dyndep file and its depfile have been read.
    next_input: Option<usize>,
}

impl Plan {
    pub(super) fn scan(
        &mut self,
        project: &mut Project,
        logs: &mut Logs,
        mut roots: Vec<PathId>,
    ) -> Result<()> {
        let (mut stack, mut waiting) = (Vec::new(), Vec::new());
        roots.reverse();
        while let Some(root) = roots.pop() {
            self.enter(project, root, &mut stack)?;
            while let Some(visit) = stack.last_mut() {
                let id = visit.id;
                let Some(from) = visit.next_input else {
                    // The dyndep file comes first, since it may name more inputs.
                    let dyndep = project.manifest.edge(id).dyndep();
                    match dyndep.filter(|&it| self.is_unvisited(project, it)) {
                        Some(file) => self.enter(project, file, &mut stack)?,
                        None => {
                            visit.next_input = Some(0);
                            self.read_lists(project, logs, id)?;
                        }
                    }
                    continue;
                };
                let next = (from..)
                    .zip(self.inputs(project, id, from))
                    .find(|it| self.is_unvisited(project, it.1));
                if let Some((index, input)) = next {
                    visit.next_input = Some(index + 1);
                    self.enter(project, input, &mut stack)?;
                } else {
                    stack.pop();
                    // A validation may read the edge's own output, so it is no input.
                    roots.extend(project.manifest.edge(id).validations());
                    self.leave(project, logs, id)?;
                    waiting.extend(matches!(self.state(id), State::Waiting { .. }).then_some(id));
                }
            }
        }
        self.measure_distances(project, logs, &waiting);
        self.woken.extend(waiting.iter().rev());
        Ok(())
    }

    /// Fails if the build file names a source that is not there. A header that only a depfile names
    /// may well have been deleted, and merely makes its step stale.
    pub(super) fn require_source(
        &mut self,
        project: &Project,
        path: PathId,
        reader: Option<EdgeId>,
    ) -> Result<()> {
        let manifest = &project.manifest;
        let is_source = manifest.producer(path).is_none() && project.declares(path);
        if !is_source || self.files.get(project, path).exists {
            return Ok(());
        }
        let reader = reader
            .map(|it| format!(", needed by '{}',", manifest.path(manifest.edge(it).outputs()[0])));
        let (path, reader) = (manifest.path(path), reader.unwrap_or_default());
        Err(Error::Refused(format!("'{path}'{reader} missing and no known rule to make it")))
    }

    fn is_unvisited(&self, project: &Project, path: PathId) -> bool {
        let maker = project.manifest.producer(path);
        maker.is_some_and(|it| matches!(self.state(it), State::Unseen | State::Scanning))
    }

    fn enter(&mut self, project: &Project, output: PathId, stack: &mut Vec<Visit>) -> Result<()> {
        let Some(id) = project.manifest.producer(output) else { return Ok(()) };
        match self.state(id) {
            State::Unseen => {
                self.nodes[id.index()].state = State::Scanning;
                stack.push(Visit { id, output, next_input: None });
            }
            State::Scanning => {
                let between = stack.iter().skip_while(|it| it.id != id).skip(1).map(|it| it.output);
                return Err(project.manifest.cycle(id, output, between).into());
            }
            _ => {}
        }
        Ok(())
    }

    fn leave(&mut self, project: &Project, logs: &Logs, id: EdgeId) -> Result<()> {
        let is_expected = self.judge(project, logs, id).is_some() && project.step(id).is_some();
        // The judgement may have ended early, and a time must be read before any step changes it.
        let inputs = Vec::from_iter(self.inputs(project, id, 0));
        let edge = project.manifest.edge(id);
        let is_stale = self.files.get(project, edge.outputs()[0]).is_changed;
        let has_work = is_stale && !(edge.is_phony() && inputs.is_empty());
        if !has_work && self.first_unmade(project, id, 0).is_none() {
            self.nodes[id.index()].state = State::Done(Origin::Disk);
            return Ok(());
        }
        for input in inputs {
            self.files.get(project, input);
            self.require_source(project, input, Some(id))?;
        }
        self.expected_count += usize::from(is_expected);
        self.nodes[id.index()].state = State::Waiting { next_input: 0, is_expected };
        Ok(())
    }

    /// Reads an edge's dyndep file if that is up to date, and what its compiler last named.
    fn read_lists(&mut self, project: &mut Project, logs: &mut Logs, id: EdgeId) -> Result<()> {
        if let Some(file) = project.manifest.edge(id).dyndep()
            && project
                .manifest
                .producer(file)
                .is_none_or(|it| matches!(self.state(it), State::Done(_)))
        {
            self.load_dyndep(project, file)?;
        }
        let output = project.manifest.edge(id).outputs()[0];
        let command = project.step(id).map(|it| (it.command.deps, it.command.depfile.is_some()));
        self.nodes[id.index()].deps = match command {
            None | Some((Deps::None, false)) => Some(Vec::new()),
            Some((Deps::None, true)) => read_kept_depfile(project, id)?,
            Some(_) => {
                let time_ns = self.files.get(project, output).time_ns;
                logs.deps.input_ids(&mut project.manifest, output, time_ns)
            }
        };
        Ok(())
    }

    /// `waiting` has each edge after those that make its inputs.
    fn measure_distances(&mut self, project: &Project, logs: &Logs, waiting: &[EdgeId]) {
        for &id in waiting.iter().rev() {
            let Distance { mut steps, mut time } = self.distance(id);
            if let Some(step) = project.step(id) {
                let (cost, (total, longest)) = (cost_of(project, logs, step), self.missing_cost);
                self.nodes[id.index()].cost = cost;
                (steps, time) = (steps + 1, time.saturating_add(cost));
                if !self.files.get(project, step.edge.outputs()[0]).exists {
                    self.missing_cost = (total + cost, longest.max(cost));
                }
            }
            let makers = self.inputs(project, id, 0).filter_map(|it| project.manifest.producer(it));
            for maker in Vec::from_iter(makers) {
                let known = &mut self.nodes[maker.index()].distance;
                *known = Distance { steps: known.steps.max(steps), time: known.time.max(time) };
            }
        }
    }
}

/// How long a step took when it last ran. Failing that, a large source is likely to take longer.
fn cost_of(project: &Project, logs: &Logs, step: Step) -> Duration {
    let is_new_compile = step.command.depfile.is_some() && logs.commands.get(step.name).is_none();
    let source = step.edge.explicit_inputs().first().filter(|_| is_new_compile);
    let found =
        source.and_then(|&it| fs::metadata(project.absolute(project.manifest.path(it))).ok());
    let source_bytes = found.map_or(0, |it| it.len().min(MAX_SOURCE_BYTES));
    logs.commands.cost(step) + Duration::from_millis(source_bytes / SOURCE_BYTES_PER_MS)
}

/// The inputs in a depfile that stays on disk. `None` if it is missing or is about another output.
fn read_kept_depfile(project: &mut Project, id: EdgeId) -> Result<Option<Vec<PathId>>> {
    let step = project.step(id).expect("only a step has a depfile");
    let path = step.command.depfile.as_deref().expect("the caller has checked");
    let Some(depfile) = project.read_depfile(path)? else { return Ok(None) };
    let Some(first) = depfile.outputs.first() else {
        return Err(Error::Refused(format!("{path}: no outputs declared")));
    };
    if canonical(first) != step.name {
        return Ok(None);
    }
    if let Some(other) = depfile.outputs[1..].iter().find(|&it| step.outputs().all(|own| own != it))
    {
        return Err(Error::Refused(format!(
            "{path}: depfile mentions '{other}' as an output, but no such output was declared"
        )));
    }
    Ok(Some(depfile.inputs.iter().map(|it| project.manifest.intern(it)).collect()))
}
