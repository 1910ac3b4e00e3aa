//! Sick nodes, and greedy and hostile users, beside an ordinary user who must barely notice.

use anyhow::{Result, ensure};
use futures::future::join_all;
use kiln_audit_plan::{Content, Plan};

use super::{PAIR, Scenario, WORKERS, one_shard, running, with_pair};
use crate::{
    cluster::{Shape, name},
    history::History,
    load::{Attack, GREEDY, HOSTILE},
    record::{Event, Kind, now_s},
    trial::{Trial, sleep_until, until},
};

const SICK: usize = WORKERS[0];
const CRASH_LOOP_SLOTS: u32 = 8;
/// More than it takes to fail a task that kills nodes.
const CRASHES: f64 = 12.0;
const CRASH_EVERY_S: f64 = 1.5;
/// Past the deadline of the first jobs that the node holds up.
const CUT_S: f64 = 22.0;
const GUESTS_BYTES: u64 = 512 << 20;

pub fn all() -> Vec<Scenario> {
    const BYSTANDER: &[&str] = &["small jobs beside a sick node"];
    let few_slots = Shape { slots: CRASH_LOOP_SLOTS, ..with_pair(WORKERS) };
    let sick = |name, kind| {
        let script = async move |trial: &mut Trial| half_connected(trial, kind).await;
        Scenario::new(name, with_pair(WORKERS), script).needs(BYSTANDER)
    };
    vec![
        Scenario::new("a_crash_looping_node_fails_no_task", few_slots, crash_loop).needs(BYSTANDER),
        sick("a_half_connected_node_holds_no_task_up", Kind::CutFromPeers),
        sick("a_node_that_loses_large_packets_holds_no_task_up", Kind::LoseLargePackets),
        under_attack("a_hostile_user_holds_nobody_up", &HOSTILE),
        under_attack("a_greedy_user_holds_nobody_up", &GREEDY),
    ]
}

/// One user makes each of `attacks` in turn, on nodes that are small enough to exhaust.
pub fn under_attack(name: &'static str, attacks: &'static [Attack]) -> Scenario {
    let settings = vec![format!("memory_bytes={GUESTS_BYTES}"), "disk_bytes=100MiB".into()];
    let script = async move |trial: &mut Trial| withstands(trial, attacks).await;
    Scenario::new(name, Shape { settings, ..one_shard() }, script)
        .needs(&["attacks that ran", "small jobs beside an attack"])
}

/// Long tasks hold every slot that they could use, so those of the sick node can only return to it.
async fn crash_loop(trial: &mut Trial) -> Result<()> {
    let caller = trial.load.caller.clone();
    let submit = async |salt: u32| {
        let mut job = caller.job("sleeper", &(salt,));
        job.overrides.labels.insert(PAIR.into());
        caller.submit(&job, true).await
    };
    let sleepers = join_all((0..2 * CRASH_LOOP_SLOTS).map(submit)).await;
    let all_run = |it: &History| (running(it, "sleeper").count() == sleepers.len()).then_some(());
    trial.until("every slot to be held", all_run).await?;
    trial.load.add_bystander().await?;
    trial.cluster.crash_loop(SICK, CRASH_EVERY_S, CRASHES * CRASH_EVERY_S).await?;
    join_all(sleepers.iter().map(|&top| caller.cancel(top))).await;
    trial.join_all(&sleepers).await?;
    returns_by_itself(trial).await
}

async fn half_connected(trial: &mut Trial, kind: Kind) -> Result<()> {
    trial.load.add_bystander().await?;
    let cut = trial.cluster.inflict(kind, SICK).await?;
    // Every node gets some of these tasks, whatever placement prefers, and must fetch their inputs.
    // The jobs are narrow, since in a wide one a speculative attempt would rescue a stuck task.
    let plan = |seed| {
        let gift = Some(Content { seed, len_bytes: 70_000 });
        Plan { depth: 1, width: 4, leaf_ms: 500, gift, ..Plan::default() }
    };
    let tops = trial.submit_each(&Vec::from_iter((0..18).map(plan)), 2).await;
    for top in &tops {
        trial.cluster.recorder.note(cut.from_s, Event::Small { job: top.to_string() });
    }
    // A job's end is when it is first joined.
    tokio::select! {
        ended = trial.join_all(&tops) => ended?,
        () = sleep_until(cut.from_s + CUT_S) => {}
    }
    sleep_until(cut.from_s + CUT_S).await;
    let named = trial.cluster.quarantines().await?;
    trial.cluster.heal(cut).await?;
    trial.join_all(&tops).await?;
    returns_by_itself(trial).await?;
    // If the shard never named it, that is for the checker to say.
    let was_quarantined = trial.history()?.was_quarantined(&name(SICK));
    let is_named = named.iter().any(|problem| problem.starts_with(&name(SICK)));
    ensure!(is_named == was_quarantined, "`kiln status` said {named:?}");
    Ok(())
}

/// The node is given a task that any node could run, and `kiln status` no longer names it.
async fn returns_by_itself(trial: &Trial) -> Result<()> {
    let (mended_s, plan) = (now_s(), Plan { depth: 1, width: 16, leaf_ms: 300, ..Plan::default() });
    let is_back = async || {
        if !trial.cluster.quarantines().await?.is_empty() {
            return Ok(None);
        }
        trial.join_all(&trial.submit_each(std::slice::from_ref(&plan), 2).await).await?;
        let mut attempts = trial.history()?.attempts.into_iter();
        Ok(attempts.any(|it| it.node == name(SICK) && it.start_s > mended_s).then_some(()))
    };
    until("the node to be given work again", is_back).await
}

async fn withstands(trial: &mut Trial, attacks: &[Attack]) -> Result<()> {
    trial.load.add_bystander().await?;
    let caller = trial.load.caller.afresh().await?;
    let nodes = caller.client.status().await?.nodes;
    for attack in attacks {
        attack.make(&caller, "mallory", &nodes).await;
    }
    trial.cluster.revive_dead().await?;
    trial.cluster.note_peak_memory(GUESTS_BYTES)
}
