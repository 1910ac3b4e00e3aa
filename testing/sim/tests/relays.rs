//! A bounded run of the simulation with relays. For more: `cargo run -p kiln-sim -- relays --count 1000`.

use kiln_sim::{EventCounts, Scenario, run_seeds};

fn check(scenario: Scenario, seed_count: u64) -> EventCounts {
    let (totals, failures) = run_seeds(scenario, &Vec::from_iter(0..seed_count), None);
    let failures: Vec<_> = failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    totals
}

#[test]
fn the_promises_hold_under_faults_in_a_farm_with_relays() {
    let totals = check(Scenario::Relays, 24);
    for (what, least) in [("jobs", 300), ("cancels acknowledged", 100), ("leaderships", 50)] {
        assert!(totals.get(what) >= least, "too few {what}:\n{totals}");
    }
}

#[test]
fn a_failed_relay_has_no_other_node_lost_or_quarantined() {
    let totals = check(Scenario::FailedRelay, 18);
    assert!(totals.get("jobs") >= 100, "{totals}");
}

#[test]
fn a_seed_with_relays_replays_exactly() {
    let other = std::thread::spawn(|| Scenario::Relays.run(0));
    assert_eq!(Scenario::Relays.run(0), other.join().unwrap());
}
