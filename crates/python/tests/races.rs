//! Runs `races.py`, which needs no cluster, in this machine's Python.

use std::process::Command;

#[test]
fn random_races_between_children_and_timeouts_go_to_the_earlier_end() {
    let mut python = Command::new("python3");
    python.current_dir(env!("CARGO_MANIFEST_DIR")).env("PYTHONPATH", "../../sdk/python");
    assert!(python.args(["-B", "tests/races.py"]).status().unwrap().success());
}
