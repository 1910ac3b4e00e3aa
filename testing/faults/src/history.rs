//! All that the checkers may know: the record, the nodes' traces, and nothing else.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    ops::Range,
    path::Path,
};

use anyhow::{Context, Result, bail};
use kiln_types::JobId;

use crate::{
    record::{self, Ended, Event, Fault, Kind, Line, Made, Outcome},
    traces::{self, Attempt, Clocks},
};

/// A run on several machines, whose faults came from outside.
pub struct Outside<'a> {
    /// Lines of `KIND FROM UNTIL NODE...`, with times in seconds of the wall clock.
    pub timeline: &'a str,
    /// How far any two clocks may disagree.
    pub skew_s: f64,
}

#[derive(Default)]
pub struct History {
    pub lines: Vec<Line>,
    /// In order of start.
    pub attempts: Vec<Attempt>,
    /// Those of [`Event::Attack`]s, which are not among the others.
    pub hostile_attempts: Vec<Attempt>,
    pub faults: Vec<(Range<f64>, Fault)>,
    /// Zero on one machine, where the faults' times are exact too.
    pub skew_s: f64,
    pub settled_s: Option<f64>,
    began_s: f64,
    shards: u16,
    by_task: BTreeMap<String, Vec<usize>>,
    /// For each task, the attempts that spawned it and when.
    spawners: BTreeMap<String, Vec<(usize, f64)>>,
}

impl History {
    /// Reads the record in `dir`, and the traces at any depth of `traces`.
    pub fn read(dir: &Path, traces: &Path, outside: Option<Outside>) -> Result<Self> {
        let path = dir.join(record::FILE);
        let text = fs::read_to_string(&path).with_context(|| format!("{}", path.display()))?;
        // The last line may be on its way.
        let lines = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        let mut lines = lines.map(serde_json::from_str).collect::<Result<Vec<Line>, _>>()?;
        let Some(&Line { until_s, event: Event::Began { unix_s, .. }, .. }) = lines.first() else {
            bail!("{} does not begin as a record does", path.display());
        };
        let (zero_unix_s, mut clocks, mut skew_s) = (unix_s - until_s, Clocks::Shared, 0.0);
        if let Some(outside) = outside {
            (clocks, skew_s) = (Clocks::Separate { zero_unix_s }, outside.skew_s);
            for line in outside.timeline.lines().filter(|line| !line.trim().is_empty()) {
                let fault = outside_fault(line, zero_unix_s);
                lines.push(
                    fault.with_context(|| format!("`{line}` is not KIND FROM UNTIL NODE..."))?,
                );
            }
        }
        Ok(Self { skew_s, ..Self::new(lines, traces::read(traces, clocks)?) })
    }

    pub fn new(lines: Vec<Line>, mut attempts: Vec<Attempt>) -> Self {
        let (mut this, mut attacks) = (Self::default(), BTreeSet::new());
        let (mut rebuilds, mut accepted) = (BTreeSet::new(), BTreeSet::new());
        for Line { from_s, until_s, event } in &lines {
            match event {
                Event::Began { shards, .. } => (this.began_s, this.shards) = (*until_s, *shards),
                Event::Fault(fault) => this.faults.push((*from_s..*until_s, fault.clone())),
                Event::Settled => this.settled_s = Some(*until_s),
                Event::Attack { jobs, .. } => attacks.extend(jobs.iter().map(String::as_str)),
                Event::Rebuild { jobs, .. } => rebuilds.extend(jobs.iter().map(String::as_str)),
                Event::Accepted { task, number } => _ = accepted.insert((task.as_str(), *number)),
                _ => {}
            }
        }
        attempts.retain(|it| !rebuilds.contains(it.job()));
        for attempt in &mut attempts {
            attempt.is_accepted |= accepted.contains(&(&*attempt.task, attempt.number));
        }
        this.hostile_attempts = attempts.extract_if(.., |it| attacks.contains(it.job())).collect();
        for (span, fault) in &mut this.faults {
            if !fault.cut_from.is_empty()
                && fault.nodes.iter().any(|node| may_have_led(&lines, node, span))
            {
                fault.nodes.append(&mut fault.cut_from);
            }
        }
        for (index, attempt) in attempts.iter().enumerate() {
            this.by_task.entry(attempt.task.clone()).or_default().push(index);
            for (at_s, child) in &attempt.spawns {
                this.spawners.entry(child.clone()).or_default().push((index, *at_s));
            }
        }
        Self { lines, attempts, ..this }
    }

    /// A time, as people want it.
    pub fn clock(&self, at_s: f64) -> String {
        format!("{:.3} s", at_s - self.began_s)
    }

    pub fn shard_of(&self, attempt: &Attempt) -> Option<u16> {
        Some(attempt.job().parse::<JobId>().ok()?.shard(self.shards).0)
    }

    pub fn attempts_of(&self, task: &str) -> impl Iterator<Item = &Attempt> + use<'_> {
        self.by_task.get(task).into_iter().flatten().map(|&index| &self.attempts[index])
    }

    /// The tasks of which several attempts offered a result.
    pub fn contested_tasks(&self) -> impl Iterator<Item = &str> {
        let offers = |task| self.attempts_of(task).filter(|it| it.offer_s.is_some()).count();
        self.by_task.keys().map(String::as_str).filter(move |task| offers(task) > 1)
    }

    /// The attempts of every task of a job.
    pub fn attempts_in<'a>(&'a self, job: &'a str) -> impl Iterator<Item = &'a Attempt> {
        let tasks =
            self.by_task.range(job.to_owned()..).take_while(move |it| it.0.starts_with(job));
        tasks.flat_map(|(_, indices)| indices).map(|&index| &self.attempts[index])
    }

    /// The attempts of `top` and of all its descendants.
    pub fn attempts_under<'a>(&'a self, top: &'a str) -> impl Iterator<Item = &'a Attempt> {
        let job = top.split('/').next().unwrap_or(top);
        let is_under = move |task| top == job || self.lineage(task).any(|task| task == top);
        self.attempts_in(job).filter(move |attempt| is_under(&attempt.task))
    }

    pub fn spawners_of(&self, task: &str) -> impl Iterator<Item = (&Attempt, f64)> + use<'_> {
        let spawns = self.spawners.get(task).into_iter().flatten();
        spawns.map(|&(index, at_s)| (&self.attempts[index], at_s))
    }

    /// The task, then its ancestors.
    pub fn lineage<'a>(&'a self, task: &'a str) -> impl Iterator<Item = &'a str> {
        std::iter::successors(Some(task), |task| Some(&self.spawners_of(task).next()?.0.task))
    }

    /// Whether some attempt of a guest cancelled the task or an ancestor.
    pub fn was_cancelled_by_guest(&self, task: &str) -> bool {
        self.lineage(task).any(|task| {
            self.spawners_of(task).any(|(by, _)| by.cancels.iter().any(|(_, child)| child == task))
        })
    }

    /// When the attempt stopped, or its node was killed. Infinite if neither happened.
    pub fn end_s(&self, attempt: &Attempt) -> f64 {
        attempt.stop_s.unwrap_or_else(|| {
            let faults = self.faults_on(&attempt.node, attempt.start_s..f64::INFINITY);
            let kills = faults.filter(|(_, fault)| fault.kind.kills());
            kills.map(|(span, _)| span.start.max(attempt.start_s)).fold(f64::INFINITY, f64::min)
        })
    }

    /// The faults that were in force at some time in `span`.
    pub fn faults_during(&self, span: Range<f64>) -> impl Iterator<Item = &(Range<f64>, Fault)> {
        let span = span.start - self.skew_s..span.end + self.skew_s;
        self.faults.iter().filter(move |(its, _)| its.start <= span.end && span.start <= its.end)
    }

    pub fn faults_on<'a>(
        &'a self,
        node: &'a str,
        span: Range<f64>,
    ) -> impl Iterator<Item = &'a (Range<f64>, Fault)> {
        self.faults_during(span).filter(move |(_, fault)| fault.nodes.iter().any(|it| it == node))
    }

    pub fn was_quarantined(&self, node: &str) -> bool {
        let events = self.lines.iter().map(|line| &line.event);
        events.into_iter().any(|it| matches!(it, Event::Quarantined { node: it, .. } if it == node))
    }

    /// Every join that gave an outcome: when it did, of which task, and what.
    pub fn joins(&self) -> impl Iterator<Item = (f64, &str, &Ended)> {
        self.lines.iter().filter_map(|line| match &line.event {
            Event::Join { task, answer: Ok(ended) } => Some((line.until_s, task.as_str(), ended)),
            _ => None,
        })
    }

    /// Each task's first join.
    pub fn first_joins(&self) -> BTreeMap<&str, (f64, &Ended)> {
        let mut first = BTreeMap::new();
        for (at_s, task, ended) in self.joins() {
            first.entry(task).or_insert((at_s, ended));
        }
        first
    }
}

impl Ended {
    pub fn outputs(&self) -> &[Made] {
        match &self.outcome {
            Outcome::Succeeded { outputs, .. } => outputs,
            _ => &[],
        }
    }

    /// The nonces of the attempts whose failures were accepted.
    pub fn failures(&self) -> Vec<u64> {
        match &self.outcome {
            Outcome::Succeeded { failures, .. } => failures.clone(),
            Outcome::Failed(why) => Vec::from_iter(kiln_audit_plan::failed_nonce(why)),
            Outcome::Cancelled => Vec::new(),
        }
    }

    pub fn complaints(&self) -> &[kiln_audit_plan::Complaint] {
        match &self.outcome {
            Outcome::Succeeded { complaints, .. } => complaints,
            _ => &[],
        }
    }
}

/// Whether the node may have led some shard at some time in `span`.
fn may_have_led(lines: &[Line], node: &str, span: &Range<f64>) -> bool {
    let mut leads = BTreeMap::new();
    for line in lines.iter().filter(|line| line.from_s <= span.end) {
        if let Event::Led { shard, node: leader } = &line.event {
            let leads = leads.entry(shard).or_insert(false);
            *leads = leader == node || (*leads && line.until_s >= span.start);
        }
    }
    leads.into_values().any(|leads| leads)
}

fn outside_fault(line: &str, zero_unix_s: f64) -> Option<Line> {
    let mut words = line.split_whitespace();
    let kind: Kind = serde_json::from_value(words.next()?.into()).ok()?;
    let mut time = || Some(words.next()?.parse::<f64>().ok()? - zero_unix_s);
    let (from_s, until_s) = (time()?, time()?);
    let nodes: Vec<_> = words.map(String::from).collect();
    let fault = Fault { kind, nodes, cut_from: Vec::new(), bit: true };
    (!fault.nodes.is_empty()).then_some(Line { from_s, until_s, event: Event::Fault(fault) })
}
