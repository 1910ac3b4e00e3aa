//! Stores that are lost, corrupt, full or failing.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kiln_audit_plan::{Plan, Work};
use tokio::time::sleep;

use super::{Scenario, one_shard};
use crate::{
    cluster::{name, preload::FAILING_DISK},
    load::Users,
    record::Kind,
    trial::{Trial, until},
};

/// Two scrubs, and the time for their news to reach the catalog. Nothing says when one has ended.
const SCRUB_TIME: Duration = Duration::from_secs(5);

pub fn all() -> Vec<Scenario> {
    let in_turn = |name, kind| {
        let script = async move |trial: &mut Trial| damage_each_in_turn(trial, kind).await;
        Scenario::new(name, one_shard(), script).needs(&["reads"])
    };
    let mut no_repair = one_shard();
    no_repair
        .settings
        .extend(["store.repair_delay_ms=600000", "store.patience_ms=10000"].map(String::from));
    let mut compacting = one_shard();
    compacting.settings.push("store.hold_ms=1500".into());
    let failing = |name, kind| {
        let script = async move |trial: &mut Trial| leaders_disk_fails(trial, kind).await;
        Scenario { preload: Some(FAILING_DISK), ..Scenario::new(name, one_shard(), script) }
            .needs(&["reads"])
    };
    vec![
        failing("a_node_whose_fsync_hangs_stops_leading_and_holding", Kind::HangDisk),
        failing("a_node_whose_fsync_fails_stops_leading_and_holding", Kind::FailDisk),
        Scenario::new("compaction_keeps_all_that_is_in_use", compacting, kill_while_pruning)
            .needs(&["packs seen pruned", "reads while a node was dead"]),
        in_turn("corrupt_copies_are_repaired", Kind::CorruptStore),
        in_turn("lost_copies_are_made_again", Kind::Wipe),
        Scenario::new(
            "a_joined_result_outlives_the_node_that_made_it",
            no_repair.clone(),
            wipe_maker,
        )
        .needs(&["reads while a node was dead"]),
        Scenario::new("a_corrupt_chunk_is_fetched_elsewhere", no_repair.clone(), corrupt_maker)
            .needs(&["reads"]),
        Scenario::new("a_full_disk_never_counts_as_a_copy", no_repair, full_disks)
            .needs(&["reads while a node was dead"]),
    ]
}

/// Results of every size, both published and not, all made on one node.
async fn make_results(trial: &Trial, node: usize) -> Result<()> {
    let plan = |output_bytes| Plan {
        depth: 1,
        width: 1,
        output_bytes,
        cached: vec![rand::random(), rand::random()],
        label: Some(name(node)),
        ..Plan::default()
    };
    trial.join_all(&trial.submit_each(&[100, 5_000, 200_000, 1_500_000].map(plan), 2).await).await
}

/// By the end every copy has been destroyed once, so only repair can have kept anything.
async fn damage_each_in_turn(trial: &mut Trial, kind: Kind) -> Result<()> {
    let cluster = &trial.cluster;
    for node in 0..cluster.len() {
        make_results(trial, node).await?;
    }
    for node in 0..cluster.len() {
        cluster.heal(cluster.inflict(kind, node).await?).await?;
        let wait = if kind == Kind::CorruptStore { SCRUB_TIME } else { Duration::ZERO };
        tokio::join!(trial.load.sweep(), sleep(wait)).0?;
        cluster.until_well().await?;
        trial.until_repaired().await?;
    }
    Ok(())
}

/// Each node is killed just as the catalog says that more has been pruned, and so as holders rewrite it.
async fn kill_while_pruning(trial: &mut Trial) -> Result<()> {
    trial.load.add_users(rand::random(), Users { edits: true, ..Users::default() }).await?;
    let pruned = async || trial.packs().await?.pruned().await;
    // It takes many rounds, since a pack of which nothing seems to be used is left alone for the first few.
    for (node, kind, round_count) in [(3, Kind::Kill, 3), (4, Kind::KillAll, 15)] {
        for _ in 0..round_count {
            let before = pruned().await?;
            let has_more = async || Ok((!pruned().await?.is_subset(&before)).then_some(()));
            until("a pack to be pruned", has_more).await?;
        }
        let dead = trial.cluster.inflict(kind, node).await?;
        let swept = if kind == Kind::Kill { trial.load.sweep().await } else { Ok(()) };
        trial.cluster.heal(dead).await?;
        swept.and(trial.cluster.until_well().await)?;
    }
    trial.until_repaired().await
}

async fn wipe_maker(trial: &mut Trial) -> Result<()> {
    make_results(trial, 3).await?;
    let wiped = trial.cluster.inflict(Kind::Wipe, 3).await?;
    let swept = trial.load.sweep().await;
    trial.cluster.heal(wiped).await?;
    swept.and(trial.cluster.until_well().await)
}

/// A guest on each node reads the result, the node with the corrupt copy first.
async fn corrupt_maker(trial: &mut Trial) -> Result<()> {
    let (caller, on) =
        (&trial.load.caller, |node| Plan { label: Some(name(node)), ..Plan::default() });
    let made = trial.submit_each(&[Plan { output_bytes: 2_000_000, ..on(3) }], 1).await;
    let report = caller.join(made[0]).await.context("the job failed")?;
    trial.cluster.heal(trial.cluster.inflict(Kind::CorruptStore, 3).await?).await?;
    for node in [3, 4, 0, 1, 2] {
        let plan = Plan { work: Work::Read, leaf_ms: 200, ..on(node) };
        let top = caller.submit(&caller.steps(&plan, &report.outputs[0].made), false).await;
        trial.join_all(&[top]).await?;
    }
    Ok(())
}

/// Two of the maker's four peers can write nothing.
async fn full_disks(trial: &mut Trial) -> Result<()> {
    let cluster = &trial.cluster;
    let full = [cluster.inflict(Kind::Fill, 2).await?, cluster.inflict(Kind::Fill, 4).await?];
    make_results(trial, 3).await?;
    let wiped = cluster.inflict(Kind::Wipe, 3).await?;
    for fault in full {
        cluster.heal(fault).await?;
    }
    // What the full nodes kept only in memory must not count either.
    cluster.heal(cluster.inflict(Kind::Kill, 4).await?).await?;
    let swept = trial.load.sweep().await;
    cluster.heal(wiped).await?;
    swept.and(cluster.until_well().await)
}

/// The node stays up and goes on computing. Its copies are made again, and count again once it is well.
async fn leaders_disk_fails(trial: &mut Trial, kind: Kind) -> Result<()> {
    let (cluster, victim) = (&trial.cluster, trial.cluster.leader(0).await?);
    let holds = async |wanted: bool| {
        let count = trial.packs().await?.count_on(&name(victim)).await?;
        Ok(((count > 0) == wanted).then_some(()))
    };
    make_results(trial, victim).await?;
    until("its copies to count", async || holds(true).await).await?;
    let fault = cluster.inflict(kind, victim).await?;
    make_results(trial, victim).await?;
    until("its copies not to count", async || holds(false).await).await?;
    trial.until_repaired().await?;
    let replicas = cluster.replicas(0).await?;
    ensure!(replicas.contains(&(victim, "failed".into())), "the replicas are {replicas:?}");
    make_results(trial, victim).await?;
    cluster.heal(fault).await?;
    until("its copies to count again", async || holds(true).await).await?;
    cluster.until_well().await
}
