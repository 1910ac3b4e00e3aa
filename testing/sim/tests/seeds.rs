//! A bounded run of the simulation. For more: `cargo run -p kiln-sim -- consensus --count 10000`.

use kiln_sim::{EventCounts, Scenario, run_seeds, run_starving};

fn check(scenario: Scenario, seeds: &[u64]) -> EventCounts {
    let (totals, failures) = run_seeds(scenario, seeds, None);
    let failures: Vec<_> = failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    totals
}

#[test]
fn the_promises_hold_under_faults() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from) as u64;
    let seeds: Vec<_> = (0..(12 * cores).clamp(60, 200)).collect();
    let totals = check(Scenario::Faults, &seeds);
    let busy = [
        ("jobs", 15),
        ("later attempts", 10),
        ("cancels acknowledged", 10),
        ("leaderships", 3),
        ("snapshots restored", 1),
    ];
    for (what, least_each) in busy {
        assert!(totals.get(what) >= least_each * seeds.len() as u64, "too few {what}:\n{totals}");
    }
    for fault in ["kill", "pause", "cut one way", "power off all", "empty disk", "old disk"] {
        assert!(totals.get(&format!("faults: {fault}")) >= 10, "too few of {fault}:\n{totals}");
    }
}

fn assert_met(totals: &EventCounts, least: u64, kinds: &[&str]) {
    for kind in kinds {
        assert!(totals.get(kind) >= least, "too few of {kind}:\n{totals}");
    }
}

#[test]
fn the_promises_hold_while_many_shards_share_the_slots() {
    let totals = check(Scenario::Rush, &Vec::from_iter(0..12));
    assert_met(&totals, 100, &["jobs", "cancels acknowledged", "leaderships"]);
}

#[test]
fn a_job_with_restarts_gives_what_some_run_without_them_could() {
    let totals = check(Scenario::Restarts, &Vec::from_iter(0..24));
    assert_met(&totals, 50, &["jobs", "parents that repeated themselves"]);
    assert_met(&totals, 20, &["timers heard", "parents that had a new try"]);
    assert_met(&totals, 3, &["tries denied for a client's cancel"]);
}

#[test]
fn no_task_waits_beside_an_idle_slot_or_long_within_its_share() {
    let totals = check(Scenario::Waits, &Vec::from_iter(0..12));
    assert_met(&totals, 500, &["everyday compiles"]);
}

#[test]
fn late_leaders_cost_hardly_any_attempts() {
    let totals = check(Scenario::Late, &Vec::from_iter(0..8));
    assert_met(&totals, 2_000, &["tasks"]);
}

#[test]
fn the_promises_hold_under_faults_while_leaders_are_late() {
    let totals = check(Scenario::LateFaults, &Vec::from_iter(0..24));
    assert_met(&totals, 50, &["jobs", "cancels acknowledged", "leaderships"]);
}

#[test]
fn no_commit_is_lost_while_members_change() {
    let totals = check(Scenario::Consensus, &Vec::from_iter(0..120));
    let changes =
        ["drain", "growth", "death", "empty disk", "move", "twin", "copied farm", "forcing"];
    changes.iter().for_each(|change| assert_met(&totals, 5, &[&format!("changes: {change}")]));
    assert_met(&totals, 100, &["ambushes", "old disks", "away: cut off", "away: paused"]);
    assert_met(&totals, 10, &["forcings that may lose", "forcings that must not lose"]);
    assert_met(&totals, 5, &["late messages", "away: losing large packets", "leavers wiped"]);
    assert_met(&totals, 5, &["racks: drain", "racks: death", "racks: named while one is away"]);
    assert_met(&totals, 100, &["racks: destroyed"]);
}

#[test]
fn no_job_is_lost_while_members_change() {
    let totals = check(Scenario::Changes, &Vec::from_iter(0..24));
    assert_met(&totals, 200, &["jobs"]);
    assert_met(&totals, 10, &["changes: drain", "ambushes", "racks: destroyed"]);
}

#[test]
fn nodes_that_half_work_are_found_in_time_and_slow_ones_are_left_alone() {
    let totals = check(Scenario::HalfWorking, &Vec::from_iter(0..24));
    assert_met(&totals, 200, &["jobs"]);
    assert!(totals.get("half working: slow leaders replaced") <= 1, "{totals}");
}

/// Each once found a bug (`journal/simulation.md`). The simulation has drawn its numbers differently
/// since, so they now give other histories, and do not guard against those bugs.
#[test]
fn the_promises_hold_on_a_few_more_seeds() {
    check(Scenario::Faults, &[1, 2, 5, 6, 9, 46, 4708, 6314, 10873, 11024, 20152]);
}

#[test]
fn jobs_end_with_endless_children_timers_and_scarce_memory() {
    let failures = (0..10).flat_map(|batch| {
        let start = |seed| (seed, std::thread::spawn(move || run_starving(seed)));
        let runs = Vec::from_iter((4 * batch..4 * batch + 4).map(start));
        runs.into_iter().filter_map(|(seed, run)| Some((seed, run.join().unwrap().err()?)))
    });
    assert_eq!(Vec::from_iter(failures), []);
}

#[test]
fn a_seed_replays_exactly_and_another_differs() {
    for (scenario, count) in
        [(Scenario::Faults, 6), (Scenario::Changes, 2), (Scenario::Consensus, 4)]
    {
        let on_own_thread = |seed| std::thread::spawn(move || scenario.run(seed));
        let others: Vec<_> = (0..count).map(on_own_thread).collect();
        let here: Vec<_> = (0..count).map(|seed| scenario.run(seed)).collect();
        for (seed, other) in others.into_iter().enumerate() {
            assert_eq!(here[seed], other.join().unwrap(), "seed {seed} of {scenario:?}");
        }
        assert_ne!(here[0], here[1]);
    }
}

#[test]
fn a_shard_goes_on_after_a_move_or_a_forcing_that_meets_another_fault() {
    check(Scenario::Faults, &[10_101_969]);
    check(Scenario::Consensus, &[10_101_285]);
}

#[test]
fn a_node_that_is_moved_before_it_has_joined_is_not_shut_out_by_its_original() {
    check(Scenario::Changes, &[10_100_869, 10_101_745]);
}

/// These failed for the reasons in `journal/bugs/simulation-misjudges-a-shard-forced-to-one.md`.
#[test]
fn a_shard_that_is_forced_down_to_one_replica_grows_and_loses_nothing() {
    let seeds = [13_100_471, 13_100_728, 13_101_248, 13_102_759, 13_104_419, 13_105_217];
    check(Scenario::Consensus, &seeds);
}

#[test]
fn a_node_that_is_moved_before_it_has_joined_keeps_its_new_replica() {
    check(Scenario::Changes, &[13_100_495]);
}

/// This seed once showed that bug. Replicas send other bytes now, so it gives another history.
#[test]
fn a_parents_clock_counts_a_stall_of_its_shard() {
    check(Scenario::Restarts, &[13_100_349]);
}

#[test]
fn the_promises_hold_under_faults_in_a_farm_with_relays() {
    let totals = check(Scenario::Relays, &Vec::from_iter(0..24));
    for (what, least) in [("jobs", 300), ("cancels acknowledged", 100), ("leaderships", 50)] {
        assert!(totals.get(what) >= least, "too few {what}:\n{totals}");
    }
}

#[test]
fn a_failed_relay_has_no_other_node_lost_or_quarantined() {
    let totals = check(Scenario::FailedRelay, &Vec::from_iter(0..20));
    assert!(totals.get("jobs") >= 100, "{totals}");
}

#[test]
fn a_seed_with_relays_replays_exactly() {
    let other = std::thread::spawn(|| Scenario::Relays.run(0));
    assert_eq!(Scenario::Relays.run(0), other.join().unwrap());
}
