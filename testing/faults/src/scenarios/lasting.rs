//! What must last through restarts: quotas, archived jobs, caches and records of observations.

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use kiln_audit_plan::Content;

use super::{Scenario, one_shard};
use crate::{
    cluster::{Disposable, name},
    history::History,
    load::{Commands, Route, Sources, Step, Users},
    record::{Event, Kind, Question, now_s},
    trial::{Trial, sleep_until, until},
};

/// Small enough to be fetched in whole chunks, and far larger than all else that nodes send.
const BLOB_BYTES: u64 = 6 << 20;

pub fn all() -> Vec<Scenario> {
    vec![
        Scenario::new("commands_quotas_and_archived_jobs_outlive_a_restart", one_shard(), restart)
            .needs(&["commands that ran", "joins of archived jobs", "writes held to a quota"]),
        Scenario::new("caches_and_records_outlive_a_restart_or_are_missed", one_shard(), warm)
            .needs(&["damaged caches", "old caches", "damaged reuse stores", "old reuse stores"]),
    ]
}

async fn restart(trial: &mut Trial) -> Result<()> {
    let users = Users { commands: true, quotas: true, archives: true, ..Users::default() };
    trial.load.add_users(0, users).await?;
    let is_archived = |history: &History| {
        let archived = history.lines.iter().filter(|it| matches!(it.event, Event::Archived { .. }));
        (archived.count() >= 4).then_some(())
    };
    trial.until("jobs to be archived", is_archived).await?;
    let fault = trial.cluster.inflict(Kind::KillAll, 0).await?;
    trial.cluster.heal(fault).await?;
    trial.cluster.until_well().await?;
    sleep_until(now_s() + 3.0).await;
    Ok(())
}

/// Every node reads a blob, and a command is run. Then all restart three times: on good disks, where
/// both must cost nothing, and with damaged and with old ones, where they must only be right.
async fn warm(trial: &mut Trial) -> Result<()> {
    let (cluster, caller) = (&trial.cluster, &trial.load.caller);
    let (commands, script) = (Commands::new(caller.clone()).await?, [Step::Cat("a")]);
    let run_command = async |read: &str| {
        let unread = rand::random::<u64>().to_string();
        let sources = Sources::from([("a".into(), read.into()), ("b".into(), unread)]);
        commands.run(&script, &sources, Route::Cached).await
    };
    let blob = caller.put(Content { seed: rand::random(), len_bytes: BLOB_BYTES }).await;
    let read_everywhere = async || {
        let sent_before_bytes = sent_bytes(trial).await?;
        let read_on = |node| {
            let mut job = caller.job("read_whole", &("top", &blob));
            job.overrides.labels.insert(name(node));
            async move { caller.submit(&job, false).await }
        };
        trial.join_all(&futures::future::join_all((0..cluster.len()).map(read_on)).await).await?;
        anyhow::Ok(sent_bytes(trial).await? - sent_before_bytes)
    };
    ensure!(read_everywhere().await? >= BLOB_BYTES, "no node had to fetch the blob");
    until("a result to be reused", async || Ok(run_command("first").await.then_some(()))).await?;
    // The records reach the disk a moment after they can be found.
    sleep_until(now_s() + 2.0).await;
    for round in 0..3 {
        let fault = cluster.inflict(Kind::KillAll, 0).await?;
        if round > 0 {
            cluster.harm_disposable(&fault, Disposable::Cache)?;
            cluster.harm_disposable(&fault, Disposable::ReuseStore)?;
        }
        cluster.heal(fault).await?;
        cluster.until_well().await?;
        let (from_s, is_cached) = (now_s(), read_everywhere().await? < BLOB_BYTES);
        let is_reused = run_command("first").await;
        run_command(&format!("new {round}")).await;
        if round == 0 {
            for (question, holds) in
                [(Question::CacheSurvives, is_cached), (Question::RecordSurvives, is_reused)]
            {
                let (about, expected, answer) =
                    ("all nodes".into(), true.to_string(), Ok(holds.to_string()));
                caller.recorder.note(from_s, Event::Asked { question, about, expected, answer });
            }
        }
    }
    Ok(())
}

/// All the object data that nodes have sent each other since they started.
async fn sent_bytes(trial: &Trial) -> Result<u64> {
    let client = &trial.load.caller.afresh().await?.client;
    let nodes = client.status().await?.nodes;
    let stats =
        try_join_all(nodes.iter().map(|node| client.node_stats(node.address, false))).await?;
    Ok(stats.iter().map(|stats| stats.sent_bytes).sum())
}
