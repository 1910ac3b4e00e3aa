//! Directed tests. Each sets up one situation, and then all the checkers read what happened.

mod cancel;
mod crashes;
mod disks;
mod fence;
mod half_working;
mod isolation;
mod lasting;
mod lateness;
mod ledger;
mod pools;
mod python;
mod quotas;
mod racks;
mod relays;
mod zombies;

use std::path::Path;

use anyhow::{Result, ensure};
use futures::future::LocalBoxFuture;
pub use isolation::under_attack;
use kiln_audit_plan::Plan;
use kiln_types::TaskId;

use crate::{
    check::Verdict,
    cluster::{Kiln, Shape, name},
    directed::Test,
    history::History,
    record::Event,
    traces::Attempt,
    trial::{Trial, cores},
};

/// The label of the two nodes that a scenario's jobs are steered to: its victim, and a spare.
const PAIR: &str = "pair";
/// The shards are bootstrapped on the first six nodes, so these hold no replica.
const WORKERS: [usize; 2] = [6, 7];
/// Shard 0's first leader, and a spare.
const LEADER_AND_WORKER: [usize; 2] = [0, 7];

type Script = Box<dyn for<'a> Fn(&'a mut Trial) -> LocalBoxFuture<'a, Result<()>> + Sync>;

pub struct Scenario {
    /// Says what must hold.
    pub name: &'static str,
    shape: Shape,
    script: Script,
    /// What the checkers must have seen at least one of, or the scenario has missed its point.
    needs: &'static [&'static str],
    /// Whether it needs the whole machine.
    alone: bool,
    /// The source of a library to load into each node.
    preload: Option<&'static str>,
}

impl Scenario {
    fn new(
        name: &'static str,
        shape: Shape,
        script: impl AsyncFn(&mut Trial) -> Result<()> + Copy + Sync + 'static,
    ) -> Self {
        let script: Script = Box::new(move |trial| Box::pin(async move { script(trial).await }));
        Self { name, shape, script, needs: &[], alone: false, preload: None }
    }

    fn needs(self, needs: &'static [&'static str]) -> Self {
        Self { needs, ..self }
    }

    /// On a runtime of its own, so that no other scenario can hold up its clients.
    pub fn run(&self, kiln: &Kiln, dir: &Path) -> Result<Verdict> {
        let kiln = &self.preload.map_or(Ok(kiln.clone()), |code| kiln.with_library(dir, code))?;
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        runtime.worker_threads(cores().min(8)).enable_all().build()?.block_on(async {
            let mut trial = Trial::start(kiln, dir, &self.shape, 0).await?;
            let outcome = (self.script)(&mut trial).await;
            let (history, mut verdict) = trial.judge(outcome).await?;
            self.needs.iter().for_each(|what| verdict.require(what, 1));
            ensure!(
                history.faults.iter().all(|(_, it)| it.bit),
                "a fault had no effect\n{verdict}"
            );
            Ok(verdict)
        })
    }
}

/// The longest are first.
pub fn all() -> Vec<Scenario> {
    [
        ledger::all,
        lateness::all,
        isolation::all,
        relays::all,
        half_working::all,
        zombies::all,
        fence::all,
        lasting::all,
        disks::all,
        pools::all,
        racks::all,
        quotas::all,
        cancel::all,
        crashes::all,
        python::all,
    ]
    .iter()
    .flat_map(|all| all())
    .collect()
}

/// The scenarios whose names contain `filter`, each in a folder under `dir`.
pub fn tests(kiln: &Kiln, dir: &Path, filter: &str) -> Result<Vec<Test>> {
    let chosen = Vec::from_iter(all().into_iter().filter(|it| it.name.contains(filter)));
    ensure!(!chosen.is_empty(), "no scenario's name contains `{filter}`");
    let shows_all = chosen.len() == 1;
    let test = |scenario: Scenario| {
        let (name, alone) = (scenario.name, scenario.alone);
        let (kiln, dir) = (kiln.clone(), dir.join(name));
        let run = move || {
            let verdict = scenario.run(&kiln, &dir)?;
            ensure!(verdict.violations.is_empty(), "{verdict}");
            let text = verdict.to_string();
            let shown = text.lines().filter(|line| shows_all || line.contains("worst"));
            Ok(shown.map(|line| format!("{line}\n")).collect())
        };
        Test { name: name.into(), alone, run: Box::new(run) }
    };
    Ok(chosen.into_iter().map(test).collect())
}

/// Eight nodes and two shards, with the label [`PAIR`] on `pair`.
fn with_pair(pair: [usize; 2]) -> Shape {
    let label = |node| format!(r#"{0}:labels=["{0}", "{PAIR}"]"#, name(node));
    Shape { nodes: 8, shards: 2, replicas: Some(3), slots: 48, settings: pair.map(label).into() }
}

/// Five nodes, and one shard on the first three.
fn one_shard() -> Shape {
    Shape { nodes: 5, shards: 1, replicas: Some(3), slots: 16, settings: Vec::new() }
}

fn on_pair(plan: Plan) -> Plan {
    Plan { label: Some(PAIR.into()), ..plan }
}

/// The attempts that have started and not stopped.
fn running<'a>(history: &'a History, entrypoint: &'a str) -> impl Iterator<Item = &'a Attempt> {
    history
        .attempts
        .iter()
        .filter(move |it| it.entrypoint == entrypoint && history.end_s(it).is_infinite())
}

impl Trial {
    /// Submits `count` jobs of each plan, spread evenly over the shards.
    async fn submit_each(&self, plans: &[Plan], count: u16) -> Vec<TaskId> {
        let caller = &self.load.caller;
        let shards = caller.client.leaders().shard_count();
        let submit = async |(plan, index): (&Plan, u16)| {
            let mut jobs = std::iter::repeat_with(|| caller.steps(plan, &caller.input));
            let job = jobs.find(|job| caller.client.new_id(job).shard(shards).0 == index % shards);
            caller.submit(&job.expect("the keys are random, and endless"), false).await
        };
        let jobs = plans.iter().flat_map(|plan| (0..count).map(move |index| (plan, index)));
        futures::future::join_all(jobs.map(submit)).await
    }

    /// Waits until a step on `node` has spawned its first child, and so is at work.
    async fn until_working(&self, node: usize) -> Result<()> {
        let is_there = |it: &Attempt| it.node == name(node) && !it.spawns.is_empty();
        let found = |history: &History| running(history, "step").any(is_there).then_some(());
        self.until("a step to run on the victim", found).await
    }

    /// The checkers excuse a read that fails while several nodes are impaired, and this does not.
    fn ensure_no_read_failed(&self) -> Result<()> {
        let is_failure = |event: &Event| {
            matches!(
                event,
                Event::ReadFailed { .. }
                    | Event::Read { answer: Err(_), .. }
                    | Event::Log { answer: Err(_), .. }
            )
        };
        let failures = self.history()?.lines.iter().filter(|it| is_failure(&it.event)).count();
        ensure!(failures == 0, "{failures} reads failed");
        Ok(())
    }

    async fn join_all(&self, tasks: &[TaskId]) -> Result<()> {
        let joins =
            futures::future::join_all(tasks.iter().map(|&task| self.load.caller.join(task)));
        crate::trial::within_patience("the jobs to end", joins).await.map(drop)
    }
}
