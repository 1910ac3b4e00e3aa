//! A run of the mixed load, under faults that a seed chooses.
//!
//! The seed fixes the faults' order, targets and lengths, and each user's choices. It cannot fix how
//! the processes interleave.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};

use crate::{
    Mix,
    check::{self, Least, Verdict},
    cluster::{Cluster, Disposable, Kiln, LONG_PAUSE_S, Shape, name, preload::FAILING_DISK},
    load::Users,
    record::{Kind, ShortPack, now_s},
    trial::{Trial, cores, sleep_until, until, within_patience},
};

/// Dealt like cards, so that a run has every kind before it has any twice.
const KINDS: [Kind; 14] = [
    Kind::Kill,
    Kind::KillAll,
    Kind::Pause,
    Kind::Isolate,
    Kind::IsolateLeader,
    Kind::Mute,
    Kind::Deafen,
    Kind::CutFromLedger,
    Kind::Split,
    Kind::Wipe,
    Kind::RollBack,
    Kind::CorruptStore,
    Kind::CorruptLedger,
    Kind::Fill,
];
/// Added by `--every-kind`. They are apart so that a seed's faults stay as they were without it.
const MORE_KINDS: [Kind; 5] =
    [Kind::Stop, Kind::StopLeader, Kind::Drain, Kind::FailDisk, Kind::HangDisk];
/// Added by `--hostile`, at the top of each deck, so that even a short run has both.
const SICK_KINDS: [Kind; 2] = [Kind::CutFromPeers, Kind::CrashLoop];
/// Added by `--slow`.
const SLOW_KINDS: [Kind; 2] = [Kind::SlowDisk, Kind::SlowLink];
const SLOWNESS_S: f64 = 8.0;
/// Added by `--late`.
const LATE_KINDS: [Kind; 2] = [Kind::CutLink, Kind::LateRequests];
/// All that `--restarts` has: the kinds after which a restart has a deadline.
const LONE_KINDS: [Kind; 9] = [
    Kind::Kill,
    Kind::Wipe,
    Kind::Stop,
    Kind::StopLeader,
    Kind::Pause,
    Kind::Isolate,
    Kind::IsolateLeader,
    Kind::Mute,
    Kind::Deafen,
];
/// Past the time by which a sick node's tasks must be elsewhere.
const SICKNESS_S: f64 = 17.0;
const CRASH_EVERY_S: f64 = 3.0;
/// What may strike a second node while another fault is in force.
const COMPANIONS: [Kind; 5] = [Kind::Kill, Kind::Pause, Kind::Isolate, Kind::Mute, Kind::Deafen];
/// Shorter than a permit, around the time to suspicion, and longer than a lease.
const SILENCES_S: [f64; 6] = [0.7, 2.0, 3.5, 5.5, 5.5, 10.5];
/// The last node's store is always full, so its cache evicts and it turns copies away.
pub const CRAMPED_BYTES: u64 = 24 << 20;
const ROOMY_BYTES: u64 = 100 << 30;
/// Long enough for a replica to give up on its disk, and for a store to.
const HANGS_S: [f64; 3] = [2.0, 11.5, 17.0];
/// In a larger cluster half the faults go to this many first nodes, where the shards are bootstrapped.
const FOUNDERS: usize = 16;
/// What a drain must leave: a shard's replicas, and the cramped node.
const LEAST_IN_SERVICE: usize = 5;
/// A run that has dealt each kind this often must have seen every kind take effect.
const LONG_RUN_DECKS: usize = 3;
const WARM_UP_S: f64 = 2.0;
const GARBAGE_BYTES: usize = 100_000;

/// What a run has besides the usual faults and load.
#[derive(Clone, Copy, clap::Args)]
pub struct Extras {
    /// Also stops and drains nodes, and makes their fsyncs fail or hang. It needs six nodes.
    #[arg(long)]
    every_kind: bool,
    /// Also slows nodes' disks and links.
    #[arg(long)]
    slow: bool,
    /// Also cuts single links, makes clients' requests arrive late, and pauses nodes for several holds.
    #[arg(long)]
    late: bool,
    /// Also corrupts or rolls back the cache of every second node that is killed.
    #[arg(long)]
    caches: bool,
    /// Has only kills, stops and silences, one at a time and well apart, so that nearly every restart's
    /// deadline is judged.
    #[arg(long, conflicts_with_all = ["every_kind", "slow", "late", "hostile"])]
    restarts: bool,
    #[command(flatten)]
    users: Users,
}

impl Extras {
    /// What the nodes' configuration must say.
    pub fn settings(self) -> Vec<String> {
        let all =
            [(self.users.large_guests, "memory_bytes=8GiB"), (self.users.native, "native=true")];
        all.into_iter().filter(|it| it.0).map(|it| it.1.into()).collect()
    }

    fn kinds(self) -> Vec<Kind> {
        if self.restarts {
            return LONE_KINDS.into();
        }
        let mut kinds = KINDS.to_vec();
        kinds.extend(MORE_KINDS.iter().filter(|_| self.every_kind));
        kinds.extend(SICK_KINDS.iter().filter(|_| self.users.hostile));
        kinds.extend(SLOW_KINDS.iter().filter(|_| self.slow));
        kinds.extend(LATE_KINDS.iter().filter(|_| self.late));
        kinds
    }

    /// Fails the run unless each extra was seen to do something.
    fn require_evidence(self, duration_s: f64, verdict: &mut Verdict) {
        let (users, minutes) = (self.users, (duration_s / 60.0).ceil() as usize);
        let evidence = [
            (self.every_kind, "packs seen collected", 1),
            (self.every_kind, "packs seen trimmed", 1),
            (self.caches, "damaged caches", 1),
            (self.restarts, "restarts after a kill", 4 * minutes),
            (self.restarts, "restarts after silence", 4 * minutes),
            (users.hostile, "attacks that ran", 4),
            (users.hostile, "sick nodes quarantined", SICK_KINDS.len()),
            (users.hostile, "small jobs beside a sick node", 20),
            (users.edits, "packs seen pruned", 5),
            (users.rebuilds, "rebuilds compared", 20),
            (users.rebuilds, "hits in rebuilds", 20),
            (users.rebuilds, "damaged reuse stores", 1),
            (users.rebuilds, "old reuse stores", 1),
            (users.commands, "commands that ran", 10),
            (users.commands, "commands that were reused", 1),
            (users.native, "native commands that ran", 10),
            (users.native, "native commands that were reused", 1),
            (users.large_guests, "guests near 4 GiB that finished", 1),
            (users.quotas, "writes held to a quota", 1),
            (users.quotas, "writes refused by a quota", 1),
            (users.pins, "pins compared", 20),
            (users.pins && self.late, "pins compared after an unanswered request", 1),
            (users.archives, "joins of archived jobs during a fault", 10),
        ];
        for (_, what, least) in evidence.into_iter().filter(|&(is_on, ..)| is_on) {
            verdict.require(what, least);
        }
    }
}

#[derive(Debug, PartialEq)]
struct Step {
    kind: Kind,
    node: usize,
    hold_s: f64,
    companion: Option<(Kind, usize)>,
    calm_s: f64,
}

pub async fn run(
    kiln: &Kiln,
    dir: &Path,
    shape: &Shape,
    &Mix { seed, duration: duration_s, largest_result_bytes }: &Mix,
    extras @ Extras { every_kind, users, .. }: Extras,
) -> Result<Verdict> {
    ensure!(!every_kind || shape.nodes > LEAST_IN_SERVICE, "too few nodes to drain one");
    ensure!(
        !users.hostile || shape.nodes > LEAST_IN_SERVICE,
        "too few nodes to cut one from its peers"
    );
    let kinds = extras.kinds();
    let (victim, mut steps) = schedule(seed, shape.nodes, duration_s, &kinds);
    if extras.restarts {
        steps = set_apart(steps, duration_s);
    }
    for step in steps.iter_mut().filter(|step| extras.late && step.kind == Kind::Pause) {
        step.hold_s = LONG_PAUSE_S;
    }
    let planned = steps.len();
    let kiln = &kiln.with_library(dir, FAILING_DISK)?;
    let mut trial = Trial::start(kiln, dir, shape, seed).await?;
    trial.load.largest_result_bytes = largest_result_bytes;
    trial.load.mix(seed, (cores() / 3).clamp(3, 12), true).await?;
    trial.load.add_users(seed, users).await?;
    let outcome = async {
        let store = trial.load.caller.client.store();
        let garbage = store.put_bytes(vec![1; GARBAGE_BYTES].into()).await?.object.handle;
        store.unpin(garbage).await?;
        sleep_until(now_s() + WARM_UP_S / 2.0).await;
        trial.cluster.back_up(victim)?;
        sleep_until(now_s() + WARM_UP_S / 2.0).await;
        // A drain takes as long as it takes, so with drains the clock ends the run.
        let end_s = if every_kind { now_s() + duration_s } else { f64::INFINITY };
        let mut taken = 0;
        while let Some(step) = steps.get(taken).filter(|_| now_s() < end_s) {
            take(&trial.cluster, step, shape.shards, victim, extras).await?;
            taken += 1;
        }
        steps.truncate(taken);
        trial.cluster.until_well().await?;
        // The load is still running, so this shows that collection has had its chance to race with it.
        let is_collected = async || {
            let found = trial.load.caller.afresh().await?.client.store().resolve(garbage).await?;
            Ok(found.is_none().then_some(()))
        };
        until("an unused upload to be collected", is_collected).await?;
        trial.load.wind_down();
        repair(&trial).await
    };
    let outcome = trial.cluster.forcing_beside(victim, outcome).await;
    if outcome.is_err() {
        _ = within_patience("the catalog", trial.note_shortage()).await;
    }
    let restarts = outcome.as_ref().map_or(0, |&restarts| restarts);
    let (history, mut verdict) = trial.judge(outcome.map(drop)).await?;
    // A cut may have nothing to hold back, if it strikes while the cluster is down.
    // Slow drains may crowd out some steps, but not nearly all.
    let faults = (steps.len().max(planned / 3) * 3).div_ceil(4).max(3);
    // With the wipe after a drain there is one kind more.
    let all_kinds = kinds.len() + usize::from(every_kind);
    let is_long = steps.len() >= LONG_RUN_DECKS * kinds.len();
    let least = Least {
        duration_s,
        faults: faults + restarts,
        kinds_of_fault: if is_long { all_kinds } else { faults.min(kinds.len() - 1) },
    };
    check::enough(&history, &least, &mut verdict);
    extras.require_evidence(duration_s, &mut verdict);
    Ok(verdict)
}

/// Waits until no pack is short of copies. Among three nodes a third copy can go only to the cramped
/// one, so once all the others have theirs it is restarted with room. Returns how many restarts it made.
async fn repair(trial: &Trial) -> Result<usize> {
    let (cluster, cramped) = (&trial.cluster, trial.cluster.len() - 1);
    let has_nowhere_to_go =
        |pack: &ShortPack| (0..cramped).all(|node| pack.holders.contains(&name(node)));
    if trial.until_short_only(has_nowhere_to_go).await?.is_empty() {
        return Ok(0);
    }
    trial.note_shortage().await?;
    let dead = cluster.inflict(Kind::Kill, cramped).await?;
    cluster.set_disk_bytes(cramped, ROOMY_BYTES)?;
    cluster.heal(dead).await?;
    cluster.until_well().await?;
    trial.until_repaired().await.map(|()| 1)
}

/// Only one node, the victim, ever has its disk damaged. So no fault destroys a second copy, or a
/// second replica of a shard, however slow repair is.
fn schedule(seed: u64, node_count: usize, duration_s: f64, kinds: &[Kind]) -> (usize, Vec<Step>) {
    let mut rng = StdRng::seed_from_u64(seed);
    // Shard 0 is bootstrapped on the first three.
    let victim = rng.random_range(0..3);
    let (mut steps, mut deck, mut at_s) = (Vec::new(), Vec::new(), WARM_UP_S);
    while at_s < duration_s {
        if deck.is_empty() {
            deck = kinds.into();
            deck.shuffle(&mut rng);
        }
        let kind = deck.swap_remove(deck.iter().position(|kind| kind.sickens()).unwrap_or(0));
        let among = if node_count > FOUNDERS && rng.random() { FOUNDERS } else { node_count };
        let node = if kind.destroys() { victim } else { rng.random_range(0..among) };
        let hold_s = match kind.silences() || kind == Kind::CutFromLedger {
            true => SILENCES_S[rng.random_range(0..SILENCES_S.len())],
            false if kind == Kind::HangDisk => HANGS_S[rng.random_range(0..HANGS_S.len())],
            false if kind.sickens() => SICKNESS_S,
            false if kind.slows() || LATE_KINDS.contains(&kind) => SLOWNESS_S,
            false => rng.random_range(0.1..3.0),
        };
        let other = (node + rng.random_range(1..node_count)) % node_count;
        let companion = (COMPANIONS[rng.random_range(0..COMPANIONS.len())], other);
        let companion = Some(companion).filter(|_| rng.random_ratio(1, 4) && kind != Kind::KillAll);
        let calm_s = if rng.random() { 0.2 } else { 2.2 };
        at_s += hold_s + calm_s;
        steps.push(Step { kind, node, hold_s, companion, calm_s });
    }
    (victim, steps)
}

/// Makes each fault outlast its restarts' deadline, and leaves the calm around it that the checker asks for.
fn set_apart(steps: Vec<Step>, duration_s: f64) -> Vec<Step> {
    let mut at_s = WARM_UP_S;
    let apart = steps.into_iter().map(|step| {
        let hold_s = if step.kind.silences() { 5.5 } else { 2.5 };
        Step { hold_s, companion: None, calm_s: 2.2, ..step }
    });
    let is_in_time = |step: &Step| {
        at_s += step.hold_s + step.calm_s;
        at_s < duration_s
    };
    apart.take_while(is_in_time).collect()
}

async fn take(
    cluster: &Cluster,
    step: &Step,
    shards: u16,
    victim: usize,
    extras: Extras,
) -> Result<()> {
    cluster.revive_dead().await?;
    let node = match step.kind {
        Kind::IsolateLeader | Kind::StopLeader => cluster.leader(step.node as u16 % shards).await?,
        Kind::Drain => return drain(cluster, step, shards, victim).await,
        Kind::CrashLoop | Kind::CutFromPeers => return sicken(cluster, step).await,
        _ => step.node,
    };
    let mut faults = vec![cluster.inflict(step.kind, node).await?];
    let from_s = faults[0].from_s;
    if let Some((kind, other)) = step.companion.filter(|&(_, other)| other != node) {
        sleep_until(from_s + step.hold_s / 3.0).await;
        faults.push(cluster.inflict(kind, other).await?);
    }
    sleep_until(from_s + step.hold_s).await;
    for fault in faults {
        if extras.users.rebuilds {
            cluster.harm_disposable(&fault, Disposable::ReuseStore)?;
        }
        if extras.caches && cluster.toss() {
            cluster.harm_disposable(&fault, Disposable::Cache)?;
        }
        cluster.heal(fault).await?;
    }
    sleep_until(now_s() + step.calm_s).await;
    if step.kind == Kind::RollBack {
        cluster.back_up(node)?;
    }
    Ok(())
}

/// What is promised is for one sick node among healthy ones. So this has no companion, waits for
/// earlier quarantines to end, and spares the leaders, which a cut from all peers would only isolate.
async fn sicken(cluster: &Cluster, step: &Step) -> Result<()> {
    cluster.until_well().await?;
    let are_over = async || Ok(cluster.quarantines().await?.is_empty().then_some(()));
    until("earlier quarantines to end", are_over).await?;
    let leaders = cluster.leaders().await?;
    let node = (step.node..cluster.len()).chain(0..step.node).find(|it| !leaders.contains(it));
    let node = node.context("every node leads a shard")?;
    if step.kind == Kind::CrashLoop {
        cluster.crash_loop(node, CRASH_EVERY_S, step.hold_s).await?;
    } else {
        let cut = cluster.inflict(step.kind, node).await?;
        sleep_until(cut.from_s + step.hold_s).await;
        cluster.heal(cut).await?;
    }
    sleep_until(now_s() + step.calm_s).await;
    Ok(())
}

/// Drains a leader and one more node, if two can be spared. The victim keeps its replicas.
async fn drain(cluster: &Cluster, step: &Step, shards: u16, victim: usize) -> Result<()> {
    let leader = cluster.leader(step.node as u16 % shards).await?;
    let others = (step.node..cluster.len()).chain(0..step.node).filter(|&it| it != leader);
    let nodes = [leader].into_iter().chain(others).filter(|&it| it != victim);
    let nodes = Vec::from_iter(nodes.take((cluster.len() - LEAST_IN_SERVICE).min(2)));
    let companion = async {
        let Some((kind, other)) = step.companion.filter(|it| !nodes.contains(&it.1)) else {
            return Ok(());
        };
        sleep_until(now_s() + step.hold_s / 3.0).await;
        let fault = cluster.inflict(kind, other).await?;
        sleep_until(fault.from_s + step.hold_s).await;
        cluster.heal(fault).await
    };
    let (retired, healed) = tokio::join!(cluster.retire(&nodes), companion);
    sleep_until(now_s() + step.calm_s).await;
    retired.and(healed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_fixes_the_faults_and_only_one_disk_is_damaged() {
        let (victim, steps) = schedule(7, 7, 600.0, &KINDS);
        assert_eq!(steps, schedule(7, 7, 600.0, &KINDS).1);
        assert!(KINDS.iter().all(|kind| steps.iter().any(|step| step.kind == *kind)));
        assert!(steps.iter().all(|step| !step.kind.destroys() || step.node == victim));
    }
}
