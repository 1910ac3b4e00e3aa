//! A superseded attempt's result reaches the ledger while its task is unfinished, so that only the
//! fence stands between it and a client.
//!
//! In the other zombie scenarios that may or may not happen. Here each step is arranged, and then seen.

use anyhow::{Context, Result, ensure};
use kiln_audit_plan::{Plan, Work};
use kiln_types::TaskId;

use super::{Scenario, WORKERS, on_pair, with_pair};
use crate::{
    cluster::name,
    history::History,
    record::{Kind, now_s},
    traces::Attempt,
    trial::{Trial, sleep_until},
};

const VICTIM: usize = WORKERS[0];
const SPARE: usize = WORKERS[1];
const LEAF_S: f64 = 10.0;
/// After the cut: midway between their replacement, at 3 s, and the end of their lease.
const ZOMBIES_END_S: f64 = 5.3;
/// After the cut, a node's lease lasts at least this long. Then it may give its attempts up.
const LEASE_LEFT_S: f64 = 7.0;
/// One for each shard.
const JOBS: u16 = 2;
const LEAVES_PER_JOB: u16 = 4;

pub fn all() -> Vec<Scenario> {
    let name = "a_zombies_result_is_refused_even_if_it_comes_first";
    vec![
        Scenario::new(name, with_pair(WORKERS), race)
            .needs(&["zombie attempts", "accepted attempts whose numbers were traced"]),
    ]
}

async fn race(trial: &mut Trial) -> Result<()> {
    // Either of the pair may run the leaves, but at first only the victim takes work.
    trial.cluster.command(&["cluster", "drain", &name(SPARE)]).await?;
    let tops = trial.submit_each(&[parent_of_quiet_leaves()], JOBS).await;
    let (leaves, began_s) =
        trial.until("every leaf to be at work", |it| at_work(it, &tops)).await?;
    trial.cluster.command(&["cluster", "undrain", &name(SPARE)]).await?;

    sleep_until(began_s + LEAF_S - ZOMBIES_END_S).await;
    let cut = trial.cluster.inflict(Kind::Isolate, VICTIM).await?;
    let cut_s = cut.from_s;
    let have_results = |history: &History| {
        leaves.iter().try_for_each(|leaf| attempt(history, leaf, 1).ok()?.offer_s.map(drop))
    };
    trial.until("the zombies to offer their results", have_results).await?;
    trial.cluster.heal(cut).await?;

    // A shard applies a node's acts in order. So once it has a later result from the victim, the
    // zombies' results have been to its ledger.
    let later = Plan { label: Some(name(VICTIM)), ..Plan::default() };
    trial.join_all(&trial.submit_each(&[later], JOBS).await).await?;
    let delivered_s = now_s();
    trial.join_all(&tops).await?;
    let history = trial.history()?;
    leaves.iter().try_for_each(|leaf| came_first(&history, leaf, cut_s, delivered_s))?;
    trial.cluster.until_well().await
}

/// A small result that publishes nothing needs no peer, unless it is a whole job's.
fn parent_of_quiet_leaves() -> Plan {
    on_pair(Plan {
        depth: 1,
        width: LEAVES_PER_JOB.into(),
        work: Work::Naps,
        leaf_ms: (LEAF_S * 1e3) as u64,
        output_bytes: 100,
        quiet_leaves: true,
        ..Plan::default()
    })
}

/// The leaves of `tops`, once all have begun their wait, and when the last one did.
fn at_work(history: &History, tops: &[TaskId]) -> Option<(Vec<String>, f64)> {
    let is_leaf = |it: &&Attempt| {
        let is_ours = tops.iter().any(|top| top.to_string() == it.job());
        is_ours && it.entrypoint == "step" && it.task != it.job()
    };
    let (mut leaves, mut last_s) = (Vec::new(), 0.0);
    for leaf in history.attempts.iter().filter(is_leaf) {
        // It waits from when it has joined its mark.
        let (_, mark) = leaf.spawns.first()?;
        last_s = history.attempts_of(mark).next()?.stop_s?.max(last_s);
        leaves.push(leaf.task.clone());
    }
    (leaves.len() >= usize::from(JOBS * LEAVES_PER_JOB)).then_some((leaves, last_s))
}

/// Fails unless `leaf` had a zombie whose result was at the ledger before its replacement could end.
/// Whether that result was accepted is for the checker to say.
fn came_first(history: &History, leaf: &str, cut_s: f64, delivered_s: f64) -> Result<()> {
    let (zombie, replacement) = (attempt(history, leaf, 1)?, attempt(history, leaf, 2)?);
    ensure!(zombie.node == name(VICTIM), "{zombie} was not on the victim");
    ensure!(replacement.start_s < history.end_s(zombie), "{zombie} ended before it was replaced");
    ensure!(
        zombie.offer_s.is_some_and(|at_s| at_s < cut_s + LEASE_LEFT_S),
        "{zombie} offered no result within its lease"
    );
    ensure!(
        delivered_s < replacement.start_s + LEAF_S,
        "{replacement} may have ended before the victim was back, at {}",
        history.clock(delivered_s)
    );
    Ok(())
}

fn attempt<'a>(history: &'a History, task: &str, number: u32) -> Result<&'a Attempt> {
    let found = history.attempts_of(task).find(|it| it.number == number);
    found.with_context(|| format!("{task} had no attempt {number}"))
}
