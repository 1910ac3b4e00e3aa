//! A parent in Python, whose replay goes through asyncio. Its children are the usual steps, so
//! every checker reads its job as it does any other.

use std::{collections::BTreeSet, fs};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use kiln_audit_plan::Plan;
use kiln_client::{Blob, JobRequest};
use kiln_types::TaskId;
use serde_json::json;

use super::{PAIR, Scenario, WORKERS, running, with_pair};
use crate::{cluster::name, history::History, record::Kind, traces::Attempt, trial::Trial};

const SOURCE: &str = include_str!("parent.py");
const PARENT: &str = "parent.rounds";
const JOB_COUNT: usize = 4;
/// Each takes at least 0.15 s.
const ROUND_COUNT: usize = 24;
/// Three steps and six naps.
const CHILDREN_PER_ROUND: usize = 9;

pub fn all() -> Vec<Scenario> {
    let replay = Scenario::new("a_python_parent_replays_exactly", with_pair(WORKERS), replays);
    // Compiling the interpreter takes every core.
    vec![Scenario { alone: true, ..replay }.needs(&["accepted attempts", "published names"])]
}

async fn replays(trial: &mut Trial) -> Result<()> {
    let (caller, cluster) = (&trial.load.caller, &trial.cluster);
    let client = &caller.client;
    let project = tempfile::tempdir()?;
    fs::write(project.path().join("parent.py"), SOURCE)?;
    let code = client.put_path(project.path()).await?.handle;
    let interpreter = tokio::task::block_in_place(kiln_python::interpreter)?;
    let interpreter = client.put_bytes(fs::read(interpreter)?).await?.handle();
    let plan = Plan { leaf_ms: 100, output_bytes: 2_000, ..Plan::default() };
    let audit = Blob::try_from(client.resolve(caller.steps(&plan, &caller.input).module).await?)?;
    let submit = async |label: &str, round_count: usize| {
        let grants = ["join", "read", "write", "publish"];
        let declared = json!({ "name": PARENT, "caps": ["spawn", "clock"], "grants": grants, "labels": [label] });
        let args = (&audit, &plan, &caller.input, round_count);
        let mut job = JobRequest::new(interpreter, &declared.to_string(), &args)?;
        job.args.objects.push(code.into());
        anyhow::Ok(caller.submit(&job, false).await)
    };
    // A restart's deadline does not allow for a node's first sight of a module.
    for node in WORKERS {
        finish(trial, &[submit(&name(node), 1).await?]).await?;
    }

    for kind in [Kind::Kill, Kind::Pause] {
        let tops = try_join_all((0..JOB_COUNT).map(|_| submit(PAIR, ROUND_COUNT))).await?;
        let node_of_parent = |history: &History| {
            let mut parents = running(history, PARENT);
            let parent = parents.find(|it| it.spawns.len() > 3 * CHILDREN_PER_ROUND)?;
            Some((parent.task.clone(), parent.number, parent.node.clone()))
        };
        let (task, number, node) = trial.until("a parent to be at work", node_of_parent).await?;
        let node = WORKERS.into_iter().find(|&it| name(it) == node).context("it ran elsewhere")?;
        let fault = cluster.inflict(kind, node).await?;
        let has_restarted =
            |it: &History| it.attempts_of(&task).find(|it| it.number > number).map(drop);
        trial.until("it to start again", has_restarted).await?;
        cluster.heal(fault).await?;
        cluster.until_well().await?;
        finish(trial, &tops).await?;
        let history = trial.history()?;
        tops.iter().try_for_each(|&top| ensure_one_course(&history, top))?;
    }
    Ok(())
}

/// Each parent waits at last for its first child, which never ends by itself.
async fn finish(trial: &Trial, tops: &[TaskId]) -> Result<()> {
    for top in tops.iter().map(ToString::to_string) {
        let gate = |it: &History| it.attempts_of(&top).find_map(|it| it.spawns.first().cloned());
        let (_, gate) = trial.until("a parent's first child", gate).await?;
        trial.load.caller.cancel(gate.parse()?).await;
    }
    trial.join_all(tops).await.map(drop)
}

/// Each attempt spawned the same children in the same order, as far as it got.
fn ensure_one_course(history: &History, top: TaskId) -> Result<()> {
    let top = top.to_string();
    let spawned = |it: &Attempt| Vec::from_iter(it.spawns.iter().map(|it| it.1.clone()));
    let courses = Vec::from_iter(history.attempts_of(&top).map(spawned));
    let longest = courses.iter().max_by_key(|it| it.len()).context("it never ran")?;
    ensure!(courses.iter().all(|it| longest.starts_with(it)), "the attempts of {top} diverged");
    let count = BTreeSet::from_iter(longest).len();
    ensure!(count == 1 + ROUND_COUNT * CHILDREN_PER_ROUND, "{top} had {count} children");
    Ok(())
}
