//! Finds the steps that may be stale, without scanning any folder or asking the cluster.

mod due;
mod facts;
mod links;
mod once;
mod times;

use ahash::AHashSet;
pub use due::Dues;
use facts::{Facts, Verdict};
use kiln_ninja::{EdgeId, PathId};
pub use links::LinkedFile;
use rayon::prelude::*;
use times::{Judgement, Times};

use crate::{
    build::{Build, Fate},
    error::{Error, Result},
    logs::Logs,
    project::{Step, timed_inputs},
    recheck::Grounds,
};

/// Steps that read each other's outputs might never settle.
const MAX_ENDS: u32 = 4;

/// What the targets need.
#[derive(Default)]
pub struct Survey {
    pub targets: Vec<PathId>,
    /// Each edge comes after those that make its declared inputs.
    pub order: Vec<EdgeId>,
    /// That of every edge in the build file.
    statuses: Vec<Status>,
}

/// Whether something is about to change.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Prospect {
    #[default]
    No,
    /// That depends on a step which often leaves its outputs as they were.
    Perhaps,
    Yes,
}

#[derive(Clone, Default)]
pub struct Status {
    is_needed: bool,
    /// It is stale, or uses what a stale step makes.
    pub is_stale: bool,
    /// Whether it will turn out to be so.
    runs: Prospect,
    /// It is a `restat` step, or is stale only by [`Verdict::AddedTo`].
    may_change_nothing: bool,
    /// It comes after a stale step, if only in order.
    pub waits: bool,
    /// Ninja's rules find it stale, even if nothing before it runs.
    pub is_old: bool,
    /// They would even if no recheck had written its inputs.
    is_old_anyway: bool,
    /// The times of its outputs, if it is a `restat` step.
    restat_ns: Vec<Option<i64>>,
    /// Ninja would run it in every build.
    pub is_endless: bool,
    /// One of its inputs is missing, and no edge is known to make it.
    pub lacks_source: bool,
    /// What has changed since it last ran, if that was under Kiln and it is not due.
    pub grounds: Option<Grounds>,
    generated_inputs: Vec<PathId>,
    /// The steps whose files it read last time, whatever the build file says.
    pub suppliers: Vec<EdgeId>,
}

impl Status {
    /// Whether its outputs are known to be up to date.
    pub fn is_made(&self) -> bool {
        self.is_needed && self.is_settled()
    }

    fn expect(&mut self, runs: Prospect) {
        self.runs = self.runs.max(runs);
        self.is_stale = self.runs != Prospect::No;
    }

    fn changes_outputs(&self) -> Prospect {
        self.runs.min(if self.may_change_nothing { Prospect::Perhaps } else { Prospect::Yes })
    }

    pub fn is_settled(&self) -> bool {
        !self.is_stale && !self.waits
    }
}

impl Survey {
    pub fn status(&self, id: EdgeId) -> &Status {
        &self.statuses[id.index()]
    }

    /// The steps that are to be judged again once others have run, and all that use what they make.
    pub fn deferred(&self, build: &Build) -> AHashSet<EdgeId> {
        let project = &build.project;
        let is_in_doubt = |it: &EdgeId| {
            self.status(*it).runs == Prospect::Perhaps && project.step(*it).is_some()
                || build.put_off.contains_key(it) && !build.awaited.contains(it)
        };
        let (mut deferred, mut count) =
            (AHashSet::from_iter(self.unsettled().filter(is_in_doubt)), 0);
        while std::mem::replace(&mut count, deferred.len()) < deferred.len() {
            for id in self.unsettled() {
                let mut before =
                    project.before(id).chain(self.status(id).suppliers.iter().copied());
                if before.any(|it| deferred.contains(&it)) {
                    deferred.insert(id);
                }
            }
        }
        deferred
    }

    pub fn unsettled(&self) -> impl Iterator<Item = EdgeId> {
        self.order.iter().copied().filter(|&it| !self.status(it).is_settled())
    }
}

impl Build<'_> {
    /// Dyndep files and compilers' lists can add to what is needed, so this looks until they don't.
    pub(crate) fn survey(&mut self, targets: &[PathId], logs: &Logs) -> Result<Survey> {
        let mut targets = targets.to_vec();
        loop {
            let survey = self.survey_once(&targets, logs)?;
            let manifest = &self.project.manifest;
            let is_new = |it: &&PathId| {
                manifest.producer(**it).is_some_and(|it| !survey.status(it).is_needed)
            };
            targets
                .extend(survey.statuses.iter().flat_map(|it| &it.generated_inputs).filter(is_new));
            let mut has_grown = targets.len() > survey.targets.len();
            for &id in &survey.order {
                has_grown |= self.complete_edge(id, &survey)?;
            }
            if !has_grown {
                return Ok(survey);
            }
        }
    }

    /// Gives an edge what its depfile and its dyndep file say. Returns whether that changes the graph.
    fn complete_edge(&mut self, id: EdgeId, survey: &Survey) -> Result<bool> {
        let manifest = &mut self.project.manifest;
        let is_unmade =
            |it: &PathId| manifest.producer(*it).is_some_and(|it| !survey.status(it).is_settled());
        let dyndep = manifest.edge(id).dyndep().filter(|it| !is_unmade(it));
        // Like Ninja, this does not go by a depfile that the same build has written.
        let generated = survey.status(id).generated_inputs.iter().copied();
        let unmade = Vec::from_iter(generated.filter(is_unmade));
        let has_more = !unmade.is_empty()
            && !self.fates.contains_key(&id)
            && manifest.add_implicit_inputs(id, unmade);
        Ok(dyndep.map_or(Ok(false), |it| self.project.apply_dyndep(it))? || has_more)
    }

    fn survey_once(&self, targets: &[PathId], logs: &Logs) -> Result<Survey> {
        let (project, manifest) = (&self.project, &self.project.manifest);
        let order = manifest.order(targets)?;
        let (times, facts) = rayon::join(
            || Times::read(self, logs, &order),
            || (!self.is_all_here).then(|| Facts::check(project, &self.memory, &self.disk, &order)),
        );
        let judged = order.par_iter().map(|&id| self.judge(id, &times, facts.as_ref()));
        let judged = judged.collect::<Result<Vec<_>>>()?;
        let mut statuses = vec![Status::default(); manifest.edges().len()];
        for (id, status) in order.iter().zip(judged) {
            let runs = if status.is_stale { Prospect::Yes } else { Prospect::No };
            statuses[id.index()] = Status { is_needed: true, runs, ..status };
        }
        let mut survey = Survey { targets: targets.into(), order, statuses };
        if survey.statuses.iter().any(|it| it.is_stale || it.is_endless) {
            let suppliers = facts.map_or(Vec::new(), |it| it.suppliers(&survey.order));
            for (id, suppliers) in survey.order.iter().zip(suppliers) {
                survey.statuses[id.index()].suppliers = suppliers;
            }
            self.spread(&mut survey);
        }
        self.check_sources(&survey, &times)?;
        Ok(survey)
    }

    /// The status of an edge by itself, as if all before it were up to date.
    fn judge(&self, id: EdgeId, times: &Times, facts: Option<&Facts>) -> Result<Status> {
        let edge = self.project.manifest.edge(id);
        let is_used = self.used.contains(&id);
        let lacks_source =
            !is_used && timed_inputs(edge).any(|it| self.is_missing_source(it, times));
        let Some(step) = self.project.step(id) else {
            let is_missing = !edge.outputs().iter().all(|&it| times.exists(it));
            let is_endless = edge.inputs().is_empty() && is_missing;
            return Ok(Status { is_stale: lacks_source, is_endless, ..Status::default() });
        };
        let Judgement { is_stale, is_stale_anyway: is_old_anyway, generated_inputs } =
            times.judge(step)?;
        let (past, is_old) = (self.past(step), is_stale);
        let is_stale = is_stale || timed_inputs(edge).any(|it| self.dues.is_renewed(it));
        let restats = edge.outputs().iter().filter(|_| step.command.restat);
        // A generator's inputs are not observed, and its first run is not Kiln's.
        let verdict = match (facts.filter(|_| !step.command.generator), past) {
            (None, _) => Verdict::Holds,
            (_, None) => Verdict::Broken,
            (Some(facts), Some(past)) => match facts.judge(id, past) {
                // Nobody knows that it listed the folders that it declares.
                Verdict::AddedTo if self.runs_here(step) => Verdict::Holds,
                verdict => verdict,
            },
        };
        let (is_disproved, fate) = (verdict != Verdict::Holds, self.fates.get(&id));
        let may_change_nothing =
            step.command.restat || verdict == Verdict::AddedTo && (fate.is_some() || !is_stale);
        let grounds = facts.filter(|_| !is_old_anyway).and_then(|it| self.grounds(step, times, it));
        let is_overtaken = self.overtaken.contains(&id)
            && facts.zip(past).is_some_and(|(facts, past)| facts.was_overtaken(id, past));
        let is_stale = match fate {
            None if !is_used => is_stale || is_disproved || lacks_source,
            Some(Fate::Failed) => true,
            _ if self.acted.contains(&id) => false,
            // A job orders its own steps, but not those of other jobs, or of this machine.
            _ => {
                (is_overtaken || matches!(verdict, Verdict::AddedTo | Verdict::Replaced))
                    && self.end_counts.get(&id) < Some(&MAX_ENDS)
                    && (!self.runs_here(step) || is_old || self.follows_a_repeat(id))
            }
        };
        let is_endless =
            (is_stale || self.fates.contains_key(&id)) && past.is_some_and(|it| it.is_endless);
        Ok(Status {
            is_stale,
            is_old,
            is_old_anyway,
            restat_ns: restats.map(|&it| times.of(it)).collect(),
            is_endless,
            lacks_source,
            grounds,
            may_change_nothing,
            generated_inputs,
            ..Status::default()
        })
    }

    fn grounds(&self, step: Step, times: &Times, facts: &Facts) -> Option<Grounds> {
        let past =
            self.memory.steps.get(step.name).filter(|it| it.logged_ns == times.logged_ns(step))?;
        let by_options = if past.key == self.key(step) { Grounds::None } else { Grounds::Weak };
        Some(facts.grounds(step, past).max(by_options))
    }

    fn follows_a_repeat(&self, id: EdgeId) -> bool {
        let is_repeated = |it: &EdgeId| *it != id && self.end_counts.get(it) > Some(&1);
        self.project.with_ancestors(id).iter().any(is_repeated)
    }

    /// Marks the steps that use what stale steps make.
    ///
    /// A step may use an output that no edge leads it to, so one pass is not enough.
    fn spread(&self, survey: &mut Survey) {
        let mut has_spread = true;
        while std::mem::take(&mut has_spread) {
            for &id in &survey.order {
                let before = survey.status(id).runs;
                self.inherit(id, &mut survey.statuses);
                has_spread |= survey.status(id).runs != before;
            }
        }
    }

    /// Passes on to an edge what holds for those that make its inputs.
    fn inherit(&self, id: EdgeId, statuses: &mut [Status]) {
        let (project, own) = (&self.project, &statuses[id.index()]);
        // Only declared inputs, which have no cycle, make a step run twice. So every build ends.
        let has_run = self.fates.contains_key(&id);
        let inputs = timed_inputs(project.manifest.edge(id));
        let (mut runs, mut is_endless) = (own.runs, own.is_endless);
        for maker in inputs.filter_map(|it| project.manifest.producer(it)) {
            let restats = project.step(maker).is_some_and(|it| it.command.restat);
            runs = runs.max(statuses[maker.index()].changes_outputs());
            is_endless |= statuses[maker.index()].is_endless && !restats;
        }
        // Ninja would not run it, so it runs only if such a file turns out to have other bytes.
        if !has_run && own.suppliers.iter().any(|it| statuses[it.index()].is_stale) {
            runs = runs.max(Prospect::Perhaps);
        }
        if is_endless && project.step(id).is_some() && !has_run {
            runs = Prospect::Yes;
        }
        if has_run && self.acted.contains(&id) {
            runs = own.runs;
        }
        let waits = project.before(id).any(|it| !statuses[it.index()].is_settled());
        let own = &mut statuses[id.index()];
        (own.is_endless, own.waits) = (is_endless, waits);
        own.expect(runs);
    }

    fn is_missing_source(&self, path: PathId, times: &Times) -> bool {
        self.project.manifest.producer(path).is_none() && !times.exists(path)
    }

    fn check_sources(&self, survey: &Survey, times: &Times) -> Result<()> {
        let manifest = &self.project.manifest;
        // Another dyndep file may yet say who makes what one of them asks for.
        let is_known =
            |it: &EdgeId| manifest.edge(*it).dyndep().is_none() || !survey.status(*it).waits;
        let edges = survey.unsettled().filter(is_known).map(|it| manifest.edge(it));
        let inputs =
            edges.flat_map(|edge| edge.inputs().iter().map(|it| (it, edge.outputs().first())));
        let mut needed = survey.targets.iter().map(|it| (it, None)).chain(inputs);
        let Some((&path, user)) = needed.find(|it| self.is_missing_source(*it.0, times)) else {
            return Ok(());
        };
        let user = user.map(|&it| format!(", needed by '{}',", manifest.path(it)));
        let (path, user) = (manifest.path(path), user.unwrap_or_default());
        Err(Error::Refused(format!("'{path}'{user} is missing, and no rule makes it")))
    }
}
