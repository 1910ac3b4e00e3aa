//! A bounded run of the simulation. For more: `cargo run -p kiln-sim -- --count 10000`.

use kiln_sim::{EventCounts, run, run_seeds, run_starving};

fn check(seeds: &[u64]) -> EventCounts {
    let (totals, failures) = run_seeds(seeds, None);
    let failures: Vec<_> = failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    totals
}

#[test]
fn the_promises_hold_under_faults() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from) as u64;
    let seeds: Vec<_> = (0..(12 * cores).clamp(60, 200)).collect();
    let totals = check(&seeds);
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

/// Each once found a bug (`journal/simulation.md`). The simulation has drawn its numbers differently
/// since, so they now give other histories, and do not guard against those bugs.
#[test]
fn the_promises_hold_on_a_few_more_seeds() {
    check(&[1, 2, 5, 6, 9, 46, 4708, 6314, 10873, 11024, 20152]);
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
    let on_own_thread = |seed| std::thread::spawn(move || run(seed));
    let others: Vec<_> = (0..6).map(on_own_thread).collect();
    let here: Vec<_> = (0..6).map(run).collect();
    for (seed, other) in others.into_iter().enumerate() {
        assert_eq!(here[seed], other.join().unwrap(), "seed {seed}");
    }
    assert_ne!(here[0], here[1]);
}
