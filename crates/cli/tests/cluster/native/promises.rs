//! The five promises hold for all of a native command's processes.

use std::{
    fs,
    time::{Duration, Instant},
};

use kiln_protocol::session::RUN_LEASE;
use rustix::process::{Pid, Signal, kill_process};

use super::Farm;
use crate::{
    harness::{Running, noise, text, wait_until},
    trace::{events, starts},
};

const CANCEL_TIME: Duration = Duration::from_secs(2);

/// A shell and two others below it, which ignore signals and spin for ever.
struct Spinners {
    running: Running,
    mark: String,
}

impl Spinners {
    fn start(farm: &Farm) -> Self {
        let mark = format!("spin_{}", rand::random::<u64>());
        let script = format!(
            "trap '' TERM HUP; {mark}() {{ while :; do :; done; }}; {mark} & {mark} & {mark}"
        );
        let this = Self { running: farm.sh(&[], &script), mark };
        wait_until("all three run", || this.processes().len() == 3);
        this
    }

    /// Their folders in `/proc`.
    fn processes(&self) -> Vec<std::path::PathBuf> {
        let is_one = |line: String| line.starts_with("sh\0") && line.contains(&self.mark);
        let all = fs::read_dir("/proc").unwrap().flatten().map(|it| it.path());
        all.filter(|it| fs::read_to_string(it.join("cmdline")).is_ok_and(is_one)).collect()
    }

    #[track_caller]
    fn are_gone_within(&self, limit: Duration, cause: impl FnOnce()) {
        let (doomed, began) = (self.processes(), Instant::now());
        cause();
        wait_until("they are gone", || !self.processes().iter().any(|it| doomed.contains(it)));
        assert!(began.elapsed() < limit, "they lasted for {:?}", began.elapsed());
    }

    fn count_runnable(&self) -> usize {
        let stats = self.processes().into_iter().flat_map(|it| fs::read_to_string(it.join("stat")));
        stats.filter(|it| it.contains(") R ")).count()
    }
}

impl Farm {
    fn latest_node(&self) -> String {
        text(&events(&self.cluster, "start", "sh").last().unwrap()["node"])
    }

    fn signal(&self, node: &str, signal: Signal) {
        let pid = Pid::from_raw(self.cluster.node(node).pid.unwrap() as i32).unwrap();
        kill_process(pid, signal).unwrap();
    }
}

#[test]
fn every_process_is_gone_within_two_seconds_of_any_signal_that_ends_the_client() {
    let farm = Farm::start("--nodes 1 --slots 1");
    for signal in [Signal::INT, Signal::TERM, Signal::HUP, Signal::QUIT, Signal::PROF] {
        let mut spinners = Spinners::start(&farm);
        spinners.are_gone_within(CANCEL_TIME, || spinners.running.signal(signal));
        assert!(!spinners.running.finish().0 && spinners.running.stderr().contains("cancelled"));
    }
}

#[test]
fn a_command_dies_with_its_node_and_starts_again_on_another() {
    let farm = Farm::start("--nodes 3 --slots 1");
    let (spinners, node) = (Spinners::start(&farm), farm.latest_node());
    spinners.are_gone_within(CANCEL_TIME, || farm.cluster.kill(&node));
    wait_until("it runs again", || spinners.processes().len() == 3);
    assert_ne!(farm.latest_node(), node);
}

#[test]
fn a_command_outlives_a_lease_that_is_renewed_but_not_that_of_a_paused_node() {
    let farm = Farm::start("--nodes 3 --slots 1");
    let (spinners, node) = (Spinners::start(&farm), farm.latest_node());
    let (first, began) = (spinners.processes(), Instant::now());
    wait_until("its first lease is over", || began.elapsed() > RUN_LEASE);
    assert_eq!(spinners.processes(), first);
    spinners.are_gone_within(RUN_LEASE + CANCEL_TIME / 2, || farm.signal(&node, Signal::STOP));
    farm.signal(&node, Signal::CONT);
    wait_until("it runs again", || spinners.processes().len() == 3);
}

#[test]
fn a_command_ends_with_its_lease_on_a_node_that_can_reach_no_other() {
    let farm = Farm::start("--nodes 3 --slots 0 --set n0:slots=1");
    let spinners = Spinners::start(&farm);
    let signal_others = |signal| ["n1", "n2"].into_iter().for_each(|it| farm.signal(it, signal));
    spinners.are_gone_within(RUN_LEASE + CANCEL_TIME, || signal_others(Signal::STOP));
    signal_others(Signal::CONT);
    wait_until("it runs again", || spinners.processes().len() == 3);
}

#[test]
fn a_preempted_command_is_frozen_and_then_goes_on() {
    let farm = Farm::start("--nodes 1 --slots 1 --set users.ada.priority=1");
    let spinners = Spinners::start(&farm);
    let job = farm.cluster.submit("spin --user ada");
    wait_until("none of them computes", || spinners.count_runnable() == 0);
    farm.cluster.kiln(&["cancel", &job]).ok();
    wait_until("all of them do", || spinners.count_runnable() == 3);
    assert_eq!(starts(&farm.cluster, "sh"), 1);
}

#[test]
fn a_command_whose_input_is_lost_fails_whatever_its_shell_does() {
    let farm = Farm::start("--nodes 1 --set store.patience_ms=200");
    let bytes = noise(1 << 20);
    farm.cluster.write("data/a", &bytes);
    let dir = format!("--dir={}::/data", farm.cluster.put(&farm.cluster.path("data")));
    farm.cluster.kiln(&["cluster", "down"]).ok();
    assert!(damage(&farm.cluster.node("n0").dir.unwrap().join("store"), &bytes[500_000..][..32]));
    farm.cluster.up();
    let mut running = farm.sh(&[&dir], "cat /data/a > /dev/null; true");
    assert!(!running.finish().0 && starts(&farm.cluster, "sh") > 0);
    assert!(running.stderr().contains("could not be read"), "{}", running.stderr());
}

/// Changes the first file under `path` that has these bytes.
fn damage(path: &std::path::Path, marker: &[u8]) -> bool {
    if let Ok(entries) = fs::read_dir(path) {
        return entries.flatten().any(|entry| damage(&entry.path(), marker));
    }
    let mut bytes = fs::read(path).unwrap();
    let Some(at) = bytes.windows(marker.len()).position(|it| it == marker) else { return false };
    bytes[at] ^= 1;
    fs::write(path, bytes).is_ok()
}
