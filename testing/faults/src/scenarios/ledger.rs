//! Replicas of the ledger that return with bad disks, or never.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use kiln_audit_plan::Plan;
use kiln_client::{Client, Settings};
use kiln_types::TaskId;

use super::{Scenario, one_shard};
use crate::{
    cluster::Shape,
    record::Kind,
    trial::{Trial, until},
};

/// Several elections long.
const REFUSAL_PATIENCE: Duration = Duration::from_secs(5);

pub fn all() -> Vec<Scenario> {
    let bad_disk = |name, kind| {
        let script = async move |trial: &mut Trial| beside_a_stale_replica(trial, kind).await;
        Scenario::new(name, one_shard(), script).needs(&["repeated joins", "reads"])
    };
    let by_default = Shape { replicas: None, ..one_shard() };
    vec![
        Scenario::new("a_replica_that_is_gone_for_good_is_replaced", one_shard(), gone_for_good),
        Scenario::new(
            "a_shard_restarts_without_one_replica_and_replaces_it",
            by_default,
            without_one,
        )
        .needs(&["repeated joins", "reads"]),
        bad_disk("a_replica_with_an_old_disk_catches_up_before_it_votes", Kind::RollBack),
        bad_disk("a_replica_with_an_empty_disk_catches_up_before_it_votes", Kind::Wipe),
        bad_disk("a_replica_with_a_corrupt_disk_catches_up_before_it_votes", Kind::CorruptLedger),
        Scenario::new("without_a_quorum_kiln_refuses_clearly", one_shard(), no_quorum),
    ]
}

async fn run_jobs(trial: &Trial) -> Result<Vec<TaskId>> {
    let plan = Plan { depth: 1, width: 2, output_bytes: 20_000, ..Plan::default() };
    let tops = trial.submit_each(&[plan], 4).await;
    trial.join_all(&tops).await?;
    Ok(tops)
}

/// The leader first.
async fn replicas(trial: &Trial) -> Result<[usize; 3]> {
    match trial.cluster.replicas(0).await?[..] {
        [(a, _), (b, _), (c, _)] => Ok([a, b, c]),
        ref others => bail!("the shard's replicas are {others:?}"),
    }
}

/// Neither a join nor a submit may get an answer, and each must say why.
async fn expect_refusals(trial: &Trial, joined: TaskId) -> Result<()> {
    let settings = Settings::read(&trial.cluster.folder(), None)?;
    let client = Client::connect(Settings { max_wait: REFUSAL_PATIENCE, ..settings }).await?;
    let job = trial.load.caller.steps(&Plan::default(), &trial.load.caller.input);
    let (join, submit) = tokio::join!(client.join(joined), client.submit(&job));
    for answer in [join.map(drop), submit.map(drop)] {
        let is_clear = answer.as_ref().is_err_and(|error| error.code() == "no_quorum");
        ensure!(is_clear, "with no safe quorum, a call gave {answer:?}");
    }
    Ok(())
}

/// Jobs commit on A and B alone. Then A is dead, and B returns without them beside C.
async fn beside_a_stale_replica(trial: &mut Trial, damage: Kind) -> Result<()> {
    let (cluster, [a, b, c]) = (&trial.cluster, replicas(trial).await?);
    cluster.back_up(b)?;
    let cut = cluster.inflict(Kind::Isolate, c).await?;
    let tops = run_jobs(trial).await?;
    // Killing C too drops what the cut was holding for it.
    let (dead, stale) =
        (cluster.inflict(Kind::Kill, a).await?, cluster.inflict(Kind::Kill, c).await?);
    let damaged = cluster.inflict(damage, b).await?;
    for fault in [damaged, stale, cut] {
        cluster.heal(fault).await?;
    }
    let refused = expect_refusals(trial, tops[0]).await;
    cluster.heal(dead).await?;
    refused.and(cluster.forcing_beside(b, cluster.until_well()).await)?;
    let is_whole = async || {
        let replicas = cluster.replicas(0).await?;
        let votes = |it: &&(usize, String)| ["leader", "voter"].contains(&&*it.1);
        Ok((replicas.iter().filter(votes).count() == 3).then_some(()))
    };
    until("the shard to have three voters", is_whole).await?;
    cluster.until_well().await?;
    // Now B, or its successor, must count again: the shard has to do without another.
    let other = replicas(trial).await?.into_iter().find(|&node| node != b).unwrap_or(a);
    let dead = cluster.inflict(Kind::Kill, other).await?;
    trial.join_all(&tops).await?;
    run_jobs(trial).await?;
    cluster.heal(dead).await?;
    cluster.until_well().await
}

async fn no_quorum(trial: &mut Trial) -> Result<()> {
    let (cluster, [_, b, c]) = (&trial.cluster, replicas(trial).await?);
    let tops = run_jobs(trial).await?;
    let dead = [cluster.inflict(Kind::Kill, b).await?, cluster.inflict(Kind::Kill, c).await?];
    // A leader may answer a join that cannot change, until it notices that it is alone.
    tokio::time::sleep(REFUSAL_PATIENCE / 2).await;
    let refused = expect_refusals(trial, tops[0]).await;
    for fault in dead {
        cluster.heal(fault).await?;
    }
    refused.and(cluster.until_well().await)?;
    run_jobs(trial).await.map(drop)
}

async fn gone_for_good(trial: &mut Trial) -> Result<()> {
    let (cluster, [gone, next, _]) = (&trial.cluster, replicas(trial).await?);
    let tops = run_jobs(trial).await?;
    let wiped = cluster.inflict(Kind::Wipe, gone).await?;
    until_replaced(trial, gone, 3).await?;
    let dead = cluster.inflict(Kind::Kill, next).await?;
    trial.join_all(&tops).await?;
    run_jobs(trial).await?;
    cluster.heal(dead).await?;
    cluster.leave(wiped);
    Ok(())
}

/// Jobs commit on A, B and C alone. Then all four die, A for good, and B returns without the jobs.
async fn without_one(trial: &mut Trial) -> Result<()> {
    let cluster = &trial.cluster;
    let [(a, _), (b, _), (c, _), (d, _)] = cluster.replicas(0).await?[..] else {
        bail!("on five machines, a shard should have four replicas");
    };
    cluster.back_up(b)?;
    let cut = cluster.inflict(Kind::Isolate, d).await?;
    let tops = run_jobs(trial).await?;
    let gone = cluster.inflict(Kind::Kill, a).await?;
    let mut dead = vec![cluster.inflict(Kind::RollBack, b).await?];
    dead.extend([
        cluster.inflict(Kind::Kill, c).await?,
        cluster.inflict(Kind::Kill, d).await?,
        cut,
    ]);
    for fault in dead {
        cluster.heal(fault).await?;
    }
    trial.join_all(&tops).await?;
    run_jobs(trial).await?;
    until_replaced(trial, a, 4).await?;
    // Some results had their only copies on A and B.
    cluster.heal(gone).await?;
    cluster.until_well().await
}

async fn until_replaced(trial: &Trial, gone: usize, replica_count: usize) -> Result<()> {
    let is_whole = async || {
        let replicas = trial.cluster.replicas(0).await?;
        let votes = |(node, role): &(usize, String)| {
            *node != gone && ["leader", "voter"].contains(&&**role)
        };
        Ok((replicas.len() == replica_count && replicas.iter().all(votes)).then_some(()))
    };
    until("the replica to be replaced", is_whole).await
}
