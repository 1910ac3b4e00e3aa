//! A few seeds for every change. `cargo run -p kiln-store-sim -- --count 1000` runs many.
#![allow(clippy::unwrap_used)]

use std::process::Command;

/// Returns how often each thing happened.
fn run(first: u64, count: u64) -> String {
    let flags = [format!("--seed={first}"), format!("--count={count}"), "--threads=4".into()];
    let output = Command::new(env!("CARGO_BIN_EXE_kiln-store-sim")).args(flags).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn whatever_a_job_a_pin_or_a_name_reaches_stays_readable() {
    let totals = run(0, 16);
    for event in [
        "packs collected",
        "copies pruned",
        "copies trimmed",
        "copies restored from archives",
        "references refused for their epochs",
        "power losses during an fsync",
        "faults: Wipe",
        "files read at the end",
    ] {
        assert!(totals.contains(event), "there were no {event}:\n{totals}");
    }
}

#[test]
fn copies_are_kept_apart_and_repaired_beside_nodes_that_cannot_keep_any() {
    assert!(run(1_000_000, 8).contains("faults: Wipe"));
}

#[test]
fn a_seed_of_the_store_gives_the_same_run_each_time() {
    assert_eq!(run(1, 1), run(1, 1));
}
