//! A node is cut off while its attempts run, spawn, cancel and publish. Their replacements start.

use anyhow::{Result, ensure};
use kiln_audit_plan::{Plan, Work};

use super::{LEADER_AND_WORKER, Scenario, WORKERS, on_pair, with_pair};
use crate::{
    cluster::{Shape, name},
    history::History,
    record::{Kind, now_s},
    trial::{Trial, sleep_until},
};

const LONG_CUT_S: f64 = 30.0;
/// The replacements have started and not finished, and the zombies still have their leases.
const SHORT_CUT_S: f64 = 5.2;
const LEAF_MS: u64 = 4_500;
const JOBS_PER_PLAN: u16 = 10;
/// In one job of each plan, leaving out a rival that may be cancelled before it starts.
const STEPS_PER_ROUND: usize = 11;

pub fn all() -> Vec<Scenario> {
    let scenario = |name, kind, cut_s| {
        let pair = if kind == Kind::IsolateLeader { LEADER_AND_WORKER } else { WORKERS };
        let script = async move |trial: &mut Trial| haunt(trial, kind, pair[0], cut_s).await;
        // A step that naps keeps its slot, and one node must be able to run them all.
        let shape = Shape { slots: 112, ..with_pair(pair) };
        Scenario::new(name, shape, script).needs(&["zombie attempts", "published names"])
    };
    vec![
        scenario("zombies_of_a_cut_off_node_never_show", Kind::Isolate, LONG_CUT_S),
        scenario("zombies_of_a_node_that_only_hears_never_show", Kind::Mute, LONG_CUT_S),
        scenario("zombies_of_a_node_that_only_speaks_never_show", Kind::Deafen, LONG_CUT_S),
        scenario(
            "zombies_of_a_node_that_reaches_only_peers_never_show",
            Kind::CutFromLedger,
            LONG_CUT_S,
        ),
        scenario("zombies_of_a_deposed_leader_never_show", Kind::IsolateLeader, LONG_CUT_S),
        scenario(
            "zombies_that_return_before_their_replacements_end_never_show",
            Kind::Isolate,
            SHORT_CUT_S,
        ),
        scenario(
            "zombies_that_wake_before_their_replacements_end_never_show",
            Kind::Pause,
            SHORT_CUT_S,
        ),
    ]
}

async fn haunt(trial: &mut Trial, kind: Kind, victim: usize, cut_s: f64) -> Result<()> {
    ensure!(
        kind != Kind::IsolateLeader || trial.cluster.leader(0).await? == victim,
        "the leader moved"
    );

    let leaf = on_pair(Plan { leaf_ms: LEAF_MS, output_bytes: 100, ..Plan::default() });
    let parent =
        Plan { depth: 1, width: 1, rivals: true, witness: true, work: Work::Naps, ..leaf.clone() };
    // One sort of parent has cancelled a child before the cut. The other spawns and cancels after it.
    let plans = [
        Plan { output_bytes: 30_000, work: Work::Naps, ..leaf.clone() },
        Plan { parent_ms: 2_000, output_bytes: 30_000, ..parent.clone() },
        parent,
        // These leaves' results need no peer, so they reach the ledger as soon as the cut heals.
        Plan { depth: 1, width: 2, work: Work::Naps, quiet_leaves: true, ..leaf },
    ];
    let tops = trial.submit_each(&plans, JOBS_PER_PLAN).await;
    let are_working = |history: &History| {
        let steps =
            history.attempts.iter().filter(|it| it.entrypoint == "step" && !it.spawns.is_empty());
        let in_jobs = steps.filter(|it| tops.iter().any(|top| top.to_string() == it.job()));
        (in_jobs.count() >= STEPS_PER_ROUND * usize::from(JOBS_PER_PLAN)).then_some(())
    };
    trial.until("every step to be at work", are_working).await?;
    sleep_until(now_s() + 0.5).await;
    let cut = match kind {
        Kind::CutFromLedger => trial.cluster.sever(kind, &[victim], &[0, 1, 2, 3, 4, 5]),
        _ => trial.cluster.inflict(kind, victim).await?,
    };
    let from_s = cut.from_s;
    let heal = async {
        sleep_until(from_s + cut_s).await;
        trial.cluster.heal(cut).await
    };
    tokio::try_join!(trial.join_all(&tops), heal)?;
    let history = trial.history()?;
    let is_replaced =
        |task| history.attempts_of(task).any(|it| it.number > 1 && it.start_s < from_s + cut_s);
    let interrupted =
        history.attempts.iter().filter(|it| it.node == name(victim) && it.start_s < from_s);
    let tops_replaced =
        interrupted.filter(|it| !it.task.contains('/') && is_replaced(&it.task)).count();
    ensure!(
        tops_replaced >= plans.len(),
        "only {tops_replaced} top tasks were replaced during the cut"
    );
    trial.cluster.until_well().await
}
