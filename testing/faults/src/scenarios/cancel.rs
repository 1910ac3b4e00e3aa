//! Cancels, in each state that a guest, a node or a leader can be in.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use kiln_audit_plan::{Content, Plan, Swarm, Work};
use kiln_types::{Home, NodeId, TaskId};

use super::{Scenario, WORKERS, one_shard, running};
use crate::{
    cluster::{Shape, name},
    history::History,
    record::{Kind, now_s},
    traces::Attempt,
    trial::{Trial, cores, sleep_until, until},
};

const ACKNOWLEDGE_S: f64 = 0.5;
/// 20,000 on 32 cores.
const DESCENDANTS_PER_CORE: usize = 625;
const BEYOND_LEASE_S: f64 = 10.5;
/// Long enough for the checker to see a guest that outlives its cancel.
const WATCH_S: f64 = 2.2;
const REACHABLE: &[&str] = &["stops on reachable nodes"];
const UNREACHABLE: &[&str] = &["stops on reachable nodes", "stops on unreachable nodes"];

pub fn all() -> Vec<Scenario> {
    let shape =
        |slots| Shape { nodes: 8, shards: 2, replicas: Some(3), slots, settings: Vec::new() };
    // With too many slots for its parents, the job would be run as fast as it is spawned.
    let slots = (cores() as u32 / 2).clamp(3, 16);
    let huge = Scenario::new("a_huge_job_is_cancelled_while_it_spawns", shape(slots), huge);
    vec![
        Scenario { alone: true, ..huge.needs(REACHABLE) },
        Scenario::new("a_subtree_is_cancelled_and_its_siblings_go_on", shape(8), subtrees)
            .needs(&["cancels by guests", "stops on reachable nodes"]),
        Scenario::new("a_guest_that_waits_on_a_read_is_cancelled", one_shard(), reading)
            .needs(REACHABLE),
        Scenario::new("cut_off_nodes_start_nothing_and_stop_in_time", shape(10), cut_off)
            .needs(UNREACHABLE),
        Scenario::new("a_paused_node_wakes_and_starts_nothing", shape(10), paused)
            .needs(UNREACHABLE),
        Scenario::new("attempts_in_flight_to_a_paused_node_never_start", shape(10), in_flight)
            .needs(&["cancels by clients"]),
        Scenario::new("preempted_guests_are_cancelled_too", one_shard(), preempted)
            .needs(REACHABLE),
        Scenario::new("a_new_leader_finishes_the_cancel", shape(10), leader_dies)
            .needs(UNREACHABLE),
    ]
}

fn swarm(parents: u32, burst: u32, leaf_ms: u64) -> Swarm {
    let endless = vec![Work::Sleep, Work::Timer, Work::Read];
    Swarm { parents, burst, pause_ms: 10, leaf_ms, endless, cancel_after_ms: None }
}

async fn submit(trial: &Trial, shape: &Swarm) -> TaskId {
    trial.load.caller.submit(&trial.load.caller.swarm(shape), true).await
}

async fn cancel_promptly(trial: &Trial, task: TaskId) -> Result<()> {
    let took_s = trial.load.caller.cancel(task).await;
    sleep_until(now_s() + WATCH_S).await;
    ensure!(took_s < ACKNOWLEDGE_S, "with every node in reach, a cancel took {took_s:.3} s");
    Ok(())
}

/// A straggler may have two attempts.
fn count_tasks<'a>(attempts: impl Iterator<Item = &'a Attempt>) -> usize {
    BTreeSet::from_iter(attempts.map(|attempt| &attempt.task)).len()
}

async fn huge(trial: &mut Trial) -> Result<()> {
    let (wanted, parents) =
        ((DESCENDANTS_PER_CORE * cores()).min(20_000), (cores() / 2).clamp(2, 16));
    let mut shape = swarm(parents as u32, (wanted * 5 / 4 / parents) as u32, 200);
    shape.endless.push(Work::Spin);
    let top = submit(trial, &shape).await;
    let client = &trial.load.caller.client;
    let is_large = async || {
        let waiting: u64 = client.status().await?.shards.iter().map(|shard| shard.waiting).sum();
        Ok((waiting >= wanted as u64).then_some(()))
    };
    until("enough descendants", is_large).await?;
    let sent_s = now_s();
    cancel_promptly(trial, top).await?;
    let history = trial.history()?;
    let was_running = |it: &&_| history.end_s(it) > sent_s;
    let live: Vec<_> = history.attempts.iter().filter(was_running).collect();
    let spawned_lately = live.iter().flat_map(|it| it.spawns.last()).any(|it| it.0 > sent_s - 0.2);
    ensure!(spawned_lately, "no parent was still spawning");
    let endless = count_tasks(live.into_iter().filter(|it| it.entrypoint == "endless"));
    ensure!(
        endless == 4 * parents,
        "only {endless} spinning, sleeping and reading guests had started"
    );
    Ok(())
}

/// Of three parents, the guest cancels one and a client another.
async fn subtrees(trial: &mut Trial) -> Result<()> {
    let top = submit(trial, &Swarm { cancel_after_ms: Some(1_500), ..swarm(3, 20, 50) }).await;
    let second = |history: &History| {
        let root = running(history, "swarm").find(|root| !root.cancels.is_empty())?;
        root.spawns.get(1)?.1.parse::<TaskId>().ok()
    };
    let second = trial.until("the guest's cancel", second).await?;
    cancel_promptly(trial, second).await?;
    let history = trial.history()?;
    let left = ["spawner", "endless"].map(|entrypoint| count_tasks(running(&history, entrypoint)));
    trial.load.caller.cancel(top).await;
    sleep_until(now_s() + WATCH_S).await;
    ensure!(left == [1, 3], "one parent and three children should have run on, not {left:?}");
    Ok(())
}

/// The guest's node reaches the leader, and none of the holders of what the guest reads.
async fn reading(trial: &mut Trial) -> Result<()> {
    let (caller, leader) = (&trial.load.caller, trial.cluster.leader(0).await?);
    let put_away_from_leader = async || {
        let content = Content { seed: rand::random(), len_bytes: 50_000 };
        let input = caller.put(content).await.context("a put failed")?;
        let Home::Pack { holders, .. } = &input.blob.object().home else { return Ok(None) };
        let holds = |node: usize| holders.iter().any(|it| it.id == NodeId::from_name(&name(node)));
        let reader = (0..trial.cluster.len()).find(|&node| node != leader && !holds(node));
        Ok(reader.filter(|_| !holds(leader)).map(|reader| (reader, input.clone())))
    };
    let (reader, input) =
        until("an object that the leader does not hold", put_away_from_leader).await?;
    let others =
        Vec::from_iter((0..trial.cluster.len()).filter(|it| ![leader, reader].contains(it)));
    let cut = trial.cluster.sever(Kind::Split, &[reader], &others).reaching_leaders();
    let plan = Plan { label: Some(name(reader)), ..Plan::default() };
    let top = caller.submit(&caller.steps(&plan, &input), false).await;
    trial.until_working(reader).await?;
    sleep_until(now_s() + 1.0).await;
    ensure!(running(&trial.history()?, "step").count() == 1, "the read did not block");
    cancel_promptly(trial, top).await?;
    trial.cluster.heal(cut).await
}

/// Starts a job that fills every slot with long naps and has many more waiting, so that a node
/// is always about to start one. Gives it once a nap has just begun on each of `nodes`. Eight of its
/// tasks keep their slots for ever and may share a node, so each node needs more slots than that.
async fn fill_slots(trial: &Trial, nodes: &[usize]) -> Result<TaskId> {
    let mut shape = swarm(2, 400, 3_000);
    shape.endless.push(Work::Spin);
    let top = submit(trial, &shape).await;
    let naps_on = |history: &History, node| running(history, "nap").any(|it| it.node == name(node));
    let found = |history: &History| nodes.iter().all(|&node| naps_on(history, node)).then_some(top);
    trial.until("naps on the victims", found).await
}

async fn cut_off(trial: &mut Trial) -> Result<()> {
    let victims = [(Kind::Isolate, WORKERS[0]), (Kind::Mute, WORKERS[1]), (Kind::Deafen, 2)];
    let nodes = victims.map(|(_, node)| node);
    let top = fill_slots(trial, &nodes).await?;
    // These outlast the lease, so only its lapse can stop them.
    let long = |node| Plan {
        leaf_ms: 60_000,
        work: Work::Timer,
        label: Some(name(node)),
        ..Plan::default()
    };
    let caller = &trial.load.caller;
    let mut tops = vec![top];
    for node in nodes {
        let job = kiln_client::JobRequest {
            user: Some("patient".into()),
            ..caller.steps(&long(node), &caller.input)
        };
        tops.push(caller.submit(&job, false).await);
        trial.until_working(node).await?;
    }
    let mut cuts = Vec::new();
    for (kind, node) in victims {
        cuts.push(trial.cluster.inflict(kind, node).await?);
    }
    futures::future::join_all(tops.iter().map(|&top| caller.cancel(top))).await;
    sleep_until(now_s() + BEYOND_LEASE_S).await;
    for cut in cuts {
        trial.cluster.heal(cut).await?;
    }
    trial.cluster.until_well().await
}

/// One node wakes with its lease but no permit, and another with neither. Both wake cut off, so that
/// they have only their own clocks to go by.
async fn paused(trial: &mut Trial) -> Result<()> {
    let (top, cluster) = (fill_slots(trial, &WORKERS).await?, &trial.cluster);
    let [short, long] = WORKERS;
    let pauses =
        (cluster.inflict(Kind::Pause, short).await?, cluster.inflict(Kind::Pause, long).await?);
    let cuts =
        [cluster.inflict(Kind::Isolate, short).await?, cluster.inflict(Kind::Isolate, long).await?];
    trial.load.caller.cancel(top).await;
    cluster.heal(pauses.0).await?;
    sleep_until(now_s() + BEYOND_LEASE_S).await;
    let woken_s = now_s();
    cluster.heal(pauses.1).await?;
    sleep_until(woken_s + WATCH_S).await;
    for cut in cuts {
        cluster.heal(cut).await?;
    }
    let history = trial.history()?;
    let mut spawns = history.attempts.iter().flat_map(|attempt| &attempt.spawns);
    ensure!(spawns.all(|(at_s, _)| *at_s < woken_s), "a guest spawned after its lease had lapsed");
    cluster.until_well().await
}

/// The assignments reach the node's socket, and the cancel does not. Only the permit can stop them.
///
/// A node that wakes after three silent seconds drops its session unread. So the victim's address refuses
/// the leader's probe, and the cancel is acknowledged as soon as the permit lapses, well before that.
async fn in_flight(trial: &mut Trial) -> Result<()> {
    let (cluster, caller, victim) = (&trial.cluster, &trial.load.caller, WORKERS[0]);
    let plans = [Plan { label: Some(name(victim)), ..Plan::default() }];
    // A leader that still had to fetch the guest might ask the victim, and wait until it was given up.
    trial.join_all(&trial.submit_each(&plans, 2).await).await?;
    let pause = cluster.inflict(Kind::Pause, victim).await?;
    let tops = trial.submit_each(&plans, 4).await;
    let are_assigned = async || {
        let nodes = caller.client.status().await?.nodes;
        Ok(nodes.iter().any(|it| it.name == name(victim) && it.running > 0).then_some(()))
    };
    until("attempts to be assigned to the paused node", are_assigned).await?;
    sleep_until(now_s() + 0.2).await;
    let cut = cluster.inflict(Kind::Isolate, victim).await?;
    cluster.set_address_open(victim, false);
    futures::future::join_all(tops.iter().map(|&top| caller.cancel(top))).await;
    cluster.heal(pause).await?;
    sleep_until(now_s() + WATCH_S).await;
    cluster.set_address_open(victim, true);
    cluster.heal(cut).await?;
    cluster.until_well().await
}

/// One user's sleepers hold every slot for a minute, so another's can start only by preempting.
async fn preempted(trial: &mut Trial) -> Result<()> {
    let (caller, slots) = (&trial.load.caller, one_shard().slots * one_shard().nodes as u32);
    let mut tops = Vec::new();
    for (user, width, sleepers) in [("greedy", slots, slots), ("modest", 10, slots + 10)] {
        let job = caller.swarm(&Swarm {
            endless: Vec::new(),
            pause_ms: 60_000,
            ..swarm(1, width, 60_000)
        });
        tops.push(
            caller.submit(&kiln_client::JobRequest { user: Some(user.into()), ..job }, true).await,
        );
        let asleep = |history: &History| {
            running(history, "nap").count() + running(history, "spawner").count()
        };
        trial
            .until("the sleepers to start", |it| (asleep(it) >= sleepers as usize).then_some(()))
            .await?;
    }
    ensure!(
        trial.history()?.attempts.iter().all(|it| it.entrypoint != "nap" || it.stop_s.is_none()),
        "a sleeper ended"
    );
    for top in tops {
        cancel_promptly(trial, top).await?;
    }
    Ok(())
}

/// A paused node holds the cancel open until its leader is dead.
async fn leader_dies(trial: &mut Trial) -> Result<()> {
    let (top, cluster) = (fill_slots(trial, &WORKERS).await?, &trial.cluster);
    let leader = cluster.leader(top.job.shard(2).0).await?;
    let pause = cluster.inflict(Kind::Pause, WORKERS[0]).await?;
    let cut = cluster.inflict(Kind::Isolate, WORKERS[1]).await?;
    let kill = async {
        sleep_until(now_s() + 0.1).await;
        cluster.inflict(Kind::Kill, leader).await
    };
    let (took_s, kill) = tokio::join!(trial.load.caller.cancel(top), kill);
    cluster.heal(pause).await?;
    sleep_until(now_s() + 2.0 * WATCH_S).await;
    cluster.heal(cut).await?;
    cluster.heal(kill?).await?;
    ensure!(took_s > 0.1, "the cancel was acknowledged before the leader died");
    cluster.until_well().await
}
