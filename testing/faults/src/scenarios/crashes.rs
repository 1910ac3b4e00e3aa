//! Nodes and leaders that die or fall silent, and clocks that jump.

use anyhow::{Context, Result, ensure};
use kiln_audit_plan::Plan;
use kiln_types::TaskId;

use super::{LEADER_AND_WORKER, Scenario, WORKERS, on_pair, one_shard, running, with_pair};
use crate::{
    cluster::{name, preload::JUMPING_CLOCK},
    history::History,
    record::{Event, Kind, now_s},
    traces::Attempt,
    trial::{Trial, cores, sleep_until},
};

pub fn all() -> Vec<Scenario> {
    let restart = |name, kind: Kind, pair: [usize; 2]| {
        let script = async move |trial: &mut Trial| restarts(trial, kind, pair[0]).await;
        let needs =
            if kind.kills() { &["restarts after a kill"] } else { &["restarts after silence"] };
        Scenario::new(name, with_pair(pair), script).needs(needs)
    };
    let clocks = Scenario::new("wall_clock_jumps_change_nothing", one_shard(), clocks_jump);
    vec![
        Scenario::new("jobs_and_results_survive_killing_every_node", with_pair(WORKERS), all_die)
            .needs(&["repeated joins", "reads"]),
        Scenario::new("running_tasks_survive_elections", with_pair(WORKERS), elections),
        Scenario { preload: Some(JUMPING_CLOCK), ..clocks },
        restart("a_silent_nodes_tasks_restart_in_time", Kind::Pause, WORKERS),
        restart("a_silent_leaders_tasks_restart_in_time", Kind::Pause, LEADER_AND_WORKER),
        restart("a_killed_nodes_tasks_restart_in_time", Kind::Kill, WORKERS),
        restart("a_killed_leaders_tasks_restart_in_time", Kind::Kill, LEADER_AND_WORKER),
        Scenario::new("a_restarted_parent_repeats_no_finished_child", with_pair(WORKERS), reattach),
    ]
}

async fn restarts(trial: &mut Trial, kind: Kind, victim: usize) -> Result<()> {
    let plan = on_pair(Plan { depth: 1, width: 3, leaf_ms: 3_000, ..Plan::default() });
    let tops = trial.submit_each(&[plan], 8).await;
    trial.until_working(victim).await?;
    let fault = trial.cluster.inflict(kind, victim).await?;
    // If the tasks wait for the node to return, the checker sees how late they are.
    tokio::select! {
        ended = trial.join_all(&tops) => ended?,
        () = sleep_until(fault.from_s + 12.0) => {}
    }
    trial.cluster.heal(fault).await?;
    trial.cluster.until_well().await
}

/// The tasks outlast a lease, on nodes that hold no replica.
async fn elections(trial: &mut Trial) -> Result<()> {
    let plan = on_pair(Plan { depth: 1, width: 3, leaf_ms: 11_000, ..Plan::default() });
    let (tops, cluster) = (trial.submit_each(&[plan], 4).await, &trial.cluster);
    trial.until_working(WORKERS[0]).await?;
    let leaders = (cluster.leader(0).await?, cluster.leader(1).await?);
    let faults = [
        cluster.inflict(Kind::Kill, leaders.0).await?,
        cluster.inflict(Kind::IsolateLeader, leaders.1).await?,
    ];
    let ended = trial.join_all(&tops).await;
    for fault in faults {
        cluster.heal(fault).await?;
    }
    let history = trial.history()?;
    let steps = history.attempts.iter().filter(|attempt| attempt.entrypoint == "step");
    let again = steps.filter(|attempt| history.attempts_of(&attempt.task).count() > 1).count();
    ensure!(again == 0, "{again} attempts were of tasks that had to start again");
    ended.and(cluster.until_well().await)
}

async fn reattach(trial: &mut Trial) -> Result<()> {
    const WIDTH: usize = 20;
    let plan = Plan {
        depth: 1,
        width: WIDTH as u32,
        parent_ms: 4_000,
        output_bytes: 9_000,
        ..Plan::default()
    };
    let tops = trial.submit_each(&[on_pair(plan)], 1).await;
    let spawned = |history: &History| {
        let parent = running(history, "step").find(|it| it.spawns.len() > WIDTH)?;
        let children =
            parent.spawns.iter().skip(1).take(WIDTH).map(|(_, child)| child.parse().ok());
        Some((parent.node.clone(), children.collect::<Option<Vec<TaskId>>>()?))
    };
    let (node, children) = trial.until("the parent to spawn", spawned).await?;
    // The trace can be ahead of the ledger.
    let started = |history: &History| {
        children.iter().all(|it| history.attempts_of(&it.to_string()).count() > 0).then_some(())
    };
    trial.until("the children to start", started).await?;
    trial.join_all(&children).await?;
    let node =
        WORKERS.into_iter().find(|&it| name(it) == node).context("the parent ran elsewhere")?;
    let kill = trial.cluster.inflict(Kind::Kill, node).await?;
    trial.join_all(&tops).await?;
    trial.join_all(&children).await?;
    trial.cluster.heal(kill).await?;
    let history = trial.history()?;
    let starts = |task: &TaskId| history.attempts_of(&task.to_string()).count();
    ensure!(starts(&tops[0]) == 2, "the parent started {} times", starts(&tops[0]));
    ensure!(children.iter().all(|child| starts(child) == 1), "a finished child was run again");
    trial.cluster.until_well().await
}

/// The second time, it strikes while the cluster is coming back.
async fn all_die(trial: &mut Trial) -> Result<()> {
    trial.load.mix(0, (cores() / 8).max(2), false).await?;
    for alive_s in [3.0, 0.3, 3.0] {
        sleep_until(now_s() + alive_s).await;
        let fault = trial.cluster.inflict(Kind::KillAll, 0).await?;
        trial.cluster.heal(fault).await?;
    }
    trial.cluster.until_well().await
}

async fn clocks_jump(trial: &mut Trial) -> Result<()> {
    trial.load.mix(0, 2, false).await?;
    sleep_until(now_s() + 4.0).await;
    let history = trial.history()?;
    let suspected = history.lines.iter().any(|line| matches!(line.event, Event::Suspected { .. }));
    // A speculative attempt starts while the first attempt runs.
    // Only a `straggler` is made to race with its speculative attempt.
    let is_restart = |it: &Attempt| match it.entrypoint.as_str() {
        "step" => it.number > 1,
        "straggler" => false,
        _ => history.attempts_of(&it.task).any(|other| history.end_s(other) < it.start_s),
    };
    let restarted = history.attempts.iter().any(is_restart);
    ensure!(!suspected && !restarted, "a node was suspected or a task restarted, with no fault");
    let jumps = history.attempts.windows(2).filter(|it| it[0].unix_s - it[1].unix_s > 3_600.0);
    ensure!(jumps.count() > 0, "no wall clock jumped");
    let fault = trial.cluster.inflict(Kind::Kill, trial.cluster.leader(0).await?).await?;
    sleep_until(now_s() + 2.0).await;
    trial.cluster.heal(fault).await?;
    trial.cluster.until_well().await
}
