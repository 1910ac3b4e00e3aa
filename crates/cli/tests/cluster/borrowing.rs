//! Promise 1 for the bytes that a result borrows from other tasks, and computing lost results again.

use std::{
    fs,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::{
    harness::{Cluster, PROBES, noise, text, wait_until},
    storage::total,
    trace::{starts, traced},
};

/// Only these store anything, and they hold no replica and run nothing.
const STORES: [&str; 5] = ["n7", "n8", "n9", "n10", "n11"];
/// The node that a job must hear from before it goes on.
const GATE: &str = "n6";
const PATIENCE: Duration = Duration::from_secs(5);
const LITTLE_PATIENCE: &str = "--set store.patience_ms=5000";

/// A cluster in which a job stands at its gate, and in which repair never comes round by itself.
struct Gated {
    cluster: Cluster,
    job: String,
    /// The nodes that have a copy of the job's megabytes.
    holders: Vec<String>,
}

impl Gated {
    fn start(call: impl FnOnce(&Cluster) -> String) -> Self {
        Self::start_with("", call)
    }

    fn start_with(flags: &str, call: impl FnOnce(&Cluster) -> String) -> Self {
        Self::start_meddling(flags, call, |_, _| {})
    }

    /// The maker's node is killed after it has given a blob to a child. Its next attempt returns that blob.
    fn with_restarted_maker() -> Self {
        Self::start_meddling(
            "",
            |_| "relay_made give_and_return".into(),
            |cluster, job| {
                let task = |at: usize| cluster.kiln(&["tasks", job]).ok()["tasks"][at].clone();
                wait_until("it has spawned its child", || task(2)["entrypoint"] == "keep_gift");
                cluster.kill(&text(&task(1)["attempts"][0]["node"]));
                wait_until("it has restarted", || !task(1)["attempts"][1].is_null());
            },
        )
    }

    /// `meddle` is given the job on its way to the gate.
    fn start_meddling(
        flags: &str,
        call: impl FnOnce(&Cluster) -> String,
        meddle: impl FnOnce(&Cluster, &str),
    ) -> Self {
        let cluster = with_stores(&format!("--slots 1 --set store.repair_delay_ms=600000 {flags}"));
        // The module is read before any of its holders goes.
        cluster.result("add 1 2 --label gate");
        let before = stored_bytes(&cluster);
        signal(&cluster, GATE, Signal::STOP);
        wait_until("the gate is shut", || !cluster.status().nodes[6].up);
        let job = cluster.submit(&call(&cluster));
        meddle(&cluster, &job);
        wait_until("the job is at the gate", || {
            cluster.status().demand.iter().any(|it| it.labels.contains("gate"))
        });
        let grown = STORES.into_iter().zip(stored_bytes(&cluster)).zip(before);
        let holders = grown.filter(|((_, now), before)| now - before > 500_000);
        Self { holders: holders.map(|((name, _), _)| name.into()).collect(), cluster, job }
    }

    /// For a job that makes one pack. A slow write is hedged, and a third copy would spoil the test.
    fn with_two_holders(flags: &str, call: &str) -> Self {
        let mut clusters = (0..5).map(|_| Self::start_with(flags, |_| call.into()));
        clusters.find(|gated| gated.holders.len() <= 2).expect("every write was hedged")
    }

    fn lose_a_pack(&self) {
        assert_eq!(self.holders.len(), 2);
        self.holders.iter().for_each(|name| self.cluster.kill(name));
    }

    /// Empties every store, and puts only the module back.
    fn wipe_stores_and_open_gate(&self) {
        self.wipe_stores_and_open_gate_after(|| {});
    }

    fn wipe_stores_and_open_gate_after(&self, refill: impl FnOnce()) {
        for name in STORES {
            self.cluster.kill(name);
            erase_store(&self.cluster, name);
        }
        // This returns only once the gate is open.
        let mut up = self.cluster.kiln(&["cluster", "up"]);
        wait_until("the stores are back", || {
            self.cluster.status().nodes[7..].iter().all(|it| it.up)
        });
        self.cluster.put(&PROBES);
        refill();
        self.open_gate();
        up.finish();
    }

    fn open_gate(&self) {
        signal(&self.cluster, GATE, Signal::CONT);
    }

    fn join(&self) -> Value {
        self.cluster.kiln(&["join", &self.job]).ok()
    }

    /// The job's tasks that have this entrypoint, oldest first.
    fn tasks(&self, entrypoint: &str) -> Vec<Value> {
        let tasks = self.cluster.kiln(&["tasks", &self.job]).ok()["tasks"].take();
        tasks
            .as_array()
            .unwrap()
            .iter()
            .filter(|it| it["entrypoint"] == entrypoint)
            .cloned()
            .collect()
    }

    fn result_of(&self, task: &Value) -> Value {
        self.cluster.kiln(&["join", &text(&task["task"])]).ok()["result"].take()
    }

    fn part_of(&self, tree: &Value) -> Vec<u8> {
        let out = self.cluster.path("out");
        self.cluster.kiln(&["get", &text(tree), "-o", &out]).ok();
        fs::read(format!("{out}/part")).unwrap()
    }
}

fn with_stores(flags: &str) -> Cluster {
    let stores = STORES.map(|it| format!("--set {it}:slots=0 --set {it}:disk_bytes=500000000"));
    let stores = stores.join(" ");
    traced(&format!(
        r#"--nodes 12 --set disk_bytes=0 --set {GATE}:labels=["gate"] {stores} {flags}"#
    ))
}

fn erase_store(cluster: &Cluster, name: &str) {
    _ = fs::remove_dir_all(cluster.node(name).dir.unwrap().join("store"));
}

fn signal(cluster: &Cluster, name: &str, signal: Signal) {
    kill_process(Pid::from_raw(cluster.node(name).pid.unwrap() as i32).unwrap(), signal).unwrap();
}

/// Pauses or resumes nodes, and waits until the leaders have noticed.
fn set_up(cluster: &Cluster, names: &[&str], is_up: bool) {
    let how = if is_up { Signal::CONT } else { Signal::STOP };
    names.iter().for_each(|name| signal(cluster, name, how));
    wait_until("the leaders have noticed", || {
        cluster.status().nodes.iter().all(|it| !names.contains(&&*it.name) || it.up == is_up)
    });
}

/// What each of [`STORES`] has on its disk.
fn stored_bytes(cluster: &Cluster) -> [u64; 5] {
    STORES.map(|name| {
        let packs = fs::read_dir(cluster.node(name).dir.unwrap().join("store/packs-v1"));
        packs.into_iter().flatten().map(|file| file.unwrap().metadata().unwrap().len()).sum()
    })
}

fn the_part() -> Vec<u8> {
    (0..200_000).flat_map(u64::to_le_bytes).collect()
}

#[test]
fn a_result_that_borrows_a_blob_with_one_copy_left_is_accepted_only_once_it_has_two() {
    let gated = Gated::start(|cluster| {
        format!("relay_argument {}", cluster.put(&cluster.write("part", noise(1_000_000))))
    });
    let [last, others @ ..] = &gated.holders[..] else { panic!("nobody holds it") };
    others.iter().for_each(|name| gated.cluster.kill(name));
    gated.open_gate();
    let joined = gated.join();
    gated.cluster.kill(last);
    assert!(gated.cluster.get(&joined["result"]) == noise(1_000_000));
}

#[test]
fn a_lost_blob_in_a_returned_tree_is_computed_again_and_its_effects_are_not_repeated() {
    let gated = Gated::with_two_holders("", "relay_part true");
    gated.lose_a_pack();
    gated.open_gate();
    let joined = gated.join();
    assert_eq!(starts(&gated.cluster, "make_part"), 2);
    assert!(gated.part_of(&joined["result"]) == the_part());
    assert_eq!(joined["published"].as_object().unwrap().len(), 1, "{joined}");
    let logs = gated.cluster.kiln(&["logs", &gated.job]).finish().1;
    assert_eq!(logs.matches("making the part").count(), 1, "{logs}");
}

#[test]
fn a_reader_goes_on_once_a_lost_tree_and_the_blob_in_it_have_been_computed_again() {
    let gated = Gated::start(|_| "read_wrapped_part".into());
    gated.wipe_stores_and_open_gate();
    assert_eq!(gated.join()["result"], the_part().len());
    let runs = ["wrap_part", "make_part"].map(|it| starts(&gated.cluster, it));
    assert_eq!(runs, [2, 2], "the tree's task finds its child as it ended");
}

fn assert_is_computed_again(maker: &str) {
    assert_gated_is_computed_again(&Gated::start(|_| format!("relay_made {maker}")), maker);
}

fn assert_gated_is_computed_again(gated: &Gated, maker: &str) {
    let starts_before = starts(&gated.cluster, maker);
    gated.wipe_stores_and_open_gate();
    let out = gated.cluster.path("out");
    gated.cluster.kiln(&["get", &text(&gated.join()["result"]), "-o", &out]).ok();
    assert!(starts(&gated.cluster, maker) > starts_before.max(1));
}

#[test]
fn a_parent_that_writes_as_it_spawns_is_computed_again() {
    assert_is_computed_again("scatter");
}

#[test]
fn a_parent_and_a_child_whose_results_link_to_each_others_packs_are_computed_again() {
    assert_is_computed_again("wrap_twice");
}

#[test]
fn a_parent_and_a_child_that_read_each_others_packs_are_computed_again() {
    assert_is_computed_again("have_tree_copied");
}

#[test]
fn a_parent_that_gave_a_child_the_handle_of_one_that_it_dropped_is_computed_again() {
    assert_is_computed_again("wrap_in_time");
}

#[test]
fn a_recomputation_does_not_wait_for_silent_holders_at_each_spawn() {
    let (holders, spares) = STORES.split_at(2);
    let gated = Gated::start(|cluster| {
        set_up(cluster, spares, false);
        "relay_made take_turns".into()
    });
    set_up(&gated.cluster, holders, false);
    set_up(&gated.cluster, spares, true);
    gated.open_gate();
    // Waiting at each of its hundred spawns would take longer than a test may.
    gated.join();
    set_up(&gated.cluster, holders, true);
    assert!(starts(&gated.cluster, "take_turns") > 1);
}

#[test]
fn many_levels_that_read_each_others_packs_are_computed_again() {
    assert_is_computed_again("nest");
}

#[test]
fn a_task_that_gathers_many_small_blobs_is_computed_again() {
    assert_is_computed_again("gather_small");
}

#[test]
fn a_lost_result_that_comes_out_differently_is_made_afresh_and_what_was_joined_reads_as_lost() {
    let gated = Gated::start_with(LITTLE_PATIENCE, |_| "mix_parts".into());
    let first = gated.tasks("make_part").remove(0);
    let lost = gated.result_of(&first);
    gated.wipe_stores_and_open_gate();
    let joined = gated.join();

    let fresh = gated.result_of(gated.tasks("make_part").last().unwrap());
    assert!(fresh != lost && gated.part_of(&joined["result"]) == gated.cluster.get(&fresh));
    assert_eq!(joined["published"].as_object().unwrap().len(), 1, "{joined}");
    assert_eq!(gated.result_of(&first), lost);
    gated
        .cluster
        .kiln(&["get", &text(&lost), "-o", &gated.cluster.path("lost")])
        .fails("object_lost");
    // The small result is reused, and the large one, which was lost too, is not.
    let cached = gated.tasks("cached_noise");
    let attempts = cached.iter().map(|it| it["attempts"].as_array().unwrap().len().min(1));
    assert_eq!(Vec::from_iter(attempts), [1, 1, 0, 1]);
}

#[test]
fn a_fresh_start_waits_until_silent_holders_have_had_time_to_come_back() {
    let gated = Gated::with_two_holders(LITTLE_PATIENCE, "relay_part false");
    gated.lose_a_pack();
    let began = Instant::now();
    gated.open_gate();
    assert_eq!(gated.part_of(&gated.join()["result"]).len(), the_part().len());
    assert!(began.elapsed() > PATIENCE);
}

#[test]
fn a_lost_blob_that_a_child_published_is_computed_again_before_the_job_ends() {
    for (call, maker, bytes) in [
        ("have_part_published true", "make_part", the_part()),
        ("have_zeros_published", "publish_zeros", vec![0; 1 << 20]),
    ] {
        let gated = Gated::start(|_| call.into());
        gated.wipe_stores_and_open_gate();
        let joined = gated.join();
        assert_eq!(starts(&gated.cluster, maker), 2);
        assert!(gated.cluster.get(&joined["published"]["part"]) == bytes);
    }
}

#[test]
fn a_lost_blob_that_a_child_published_is_made_afresh_if_it_comes_out_differently() {
    let gated = Gated::start(|_| "have_part_published false".into());
    gated.wipe_stores_and_open_gate();
    let published = gated.join()["published"].take();
    assert_eq!(published["part"], gated.result_of(gated.tasks("make_part").last().unwrap()));
    assert_eq!(gated.cluster.get(&published["part"]).len(), the_part().len());
    assert_eq!(published.as_object().unwrap().len(), 2, "{published}");
}

#[test]
fn a_job_keeps_the_copy_that_stands_in_for_what_a_child_published() {
    let gated =
        Gated::start_with("--set store.hold_ms=2000", |_| "have_part_published false".into());
    let cluster = &gated.cluster;
    let handle = gated.result_of(&gated.tasks("make_part")[0]);
    let bytes = cluster.get(&handle);
    gated.wipe_stores_and_open_gate_after(|| _ = cluster.put(&cluster.write("copy", &bytes)));
    assert_eq!(gated.join()["published"]["part"], handle);

    // Each marker is unpinned after the copy, so once both have gone, the copy could have too.
    cluster.kiln(&["unpin", &text(&handle)]).ok();
    for _ in 0..2 {
        let limit_bytes = total(cluster, "durable_bytes") + 1_000_000;
        let marker = cluster.put(&cluster.write("marker", noise(5_000_000)));
        cluster.kiln(&["unpin", &marker]).ok();
        wait_until("the marker is collected", || total(cluster, "durable_bytes") < limit_bytes);
    }
    assert!(cluster.get(&handle) == bytes);
}

#[test]
fn holders_that_come_back_are_used_even_after_the_result_came_out_differently() {
    let gated = Gated::with_two_holders("", "relay_part false");
    gated.lose_a_pack();
    gated.open_gate();
    wait_until("it has been computed again", || {
        gated.cluster.kiln(&["tasks", &gated.job]).ok().to_string().contains("failed")
    });
    gated.cluster.up();
    assert_eq!(gated.part_of(&gated.join()["result"]).len(), the_part().len());
}

#[test]
fn jobs_under_load_end_rightly_while_two_disks_at_a_time_are_wiped() {
    // One job has all its packs on the first pair, and reads none until that pair has been wiped.
    let spares = &STORES[2..];
    let gated = Gated::start_with("--set slots=2 --set store.repair_delay_ms=600", |cluster| {
        set_up(cluster, spares, false);
        "read_gathered 500 25 true".into()
    });
    let cluster = &gated.cluster;
    set_up(cluster, spares, true);
    let (is_over, job_count) = (AtomicBool::new(false), AtomicU64::new(0));
    let work = || {
        while !is_over.load(Relaxed) {
            let seed = job_count.fetch_add(1, Relaxed) * 1000;
            assert_eq!(cluster.result(&format!("read_gathered {seed} 25 false")), 4 * 25 * 8000);
        }
    };
    let disturb = || {
        for pair in STORES.windows(2) {
            // The module has three copies, so one outlives the pair.
            cluster.put(&PROBES);
            let begun = job_count.load(Relaxed);
            wait_until("jobs go on", || job_count.load(Relaxed) >= begun + 3);
            // The jobs keep in step, and those that have just begun have nothing to lose yet.
            let written = starts(cluster, "write_noise");
            wait_until("they have written", || starts(cluster, "write_noise") >= written + 200);
            pair.iter().for_each(|name| cluster.kill(name));
            pair.iter().for_each(|name| erase_store(cluster, name));
            gated.open_gate();
            cluster.up();
        }
    };
    std::thread::scope(|scope| {
        (0..4).for_each(|_| _ = scope.spawn(work));
        let outcome = scope.spawn(disturb).join();
        is_over.store(true, Relaxed);
        outcome.unwrap();
    });
    assert_eq!(gated.join()["result"], 4 * 25 * 8000);
    assert!(gated.tasks("write_noise").len() > 100, "nothing was lost, so nothing was tested");
}

#[test]
fn a_recomputation_needs_no_room_in_the_quota() {
    let gated = Gated::start(|cluster| {
        cluster.kiln(&["quota", "ada", &(the_part().len() * 3 / 2).to_string()]).ok();
        "have_part_published true --user ada".into()
    });
    gated.wipe_stores_and_open_gate();
    assert!(gated.cluster.get(&gated.join()["published"]["part"]) == the_part());
}

#[test]
fn a_task_that_gathers_and_publishes_many_small_blobs_is_computed_again() {
    assert_is_computed_again("publish_small");
}

#[test]
fn a_result_that_links_to_an_earlier_attempts_pack_outlives_each_of_its_holders() {
    let gated = Gated::with_restarted_maker();
    let [last, others @ ..] = &gated.holders[..] else { panic!("nobody holds it") };
    others.iter().for_each(|name| gated.cluster.kill(name));
    gated.open_gate();
    let (tree, out) = (text(&gated.join()["result"]), gated.cluster.path("out"));
    gated.cluster.kill(last);
    gated.cluster.kiln(&["get", &tree, "-o", &out]).ok();
    assert_eq!(fs::read(format!("{out}/made/part")).unwrap().len(), 1_600_000);
}

#[test]
fn a_restarted_parent_that_returns_what_it_gave_to_a_child_is_computed_again() {
    let gated = Gated::with_restarted_maker();
    assert_gated_is_computed_again(&gated, "give_and_return");
    // A fresh start would have run its child again.
    assert_eq!(gated.tasks("keep_gift").len(), 1);
    let runs = gated.tasks("give_and_return");
    assert!(runs.iter().all(|it| it["state"] != "failed"), "{runs:?}");
}

#[test]
fn two_tasks_that_each_need_one_writers_part_of_a_lost_reused_result_both_get_it() {
    let gated = Gated::start_with(LITTLE_PATIENCE, |cluster| {
        wait_until("it is reused", || cluster.run("read_two_parts 0").ok()["tasks_reused"] == 1);
        "read_two_parts 2".into()
    });
    assert_eq!(gated.tasks("two_parts")[0]["state"], "reused");
    gated.wipe_stores_and_open_gate();
    assert_eq!(gated.join()["result"], serde_json::json!([400_000, 400_000]));
    let runs = gated.tasks("two_parts");
    assert!(runs.len() >= 3, "it was not recomputed for each writer: {runs:?}");
    assert!(runs[1..3].iter().all(|it| it["attempts"][0]["fate"] == "accepted"), "{runs:?}");
}

#[test]
fn a_reusable_result_is_computed_again_when_its_holders_die_and_not_when_it_is_read() {
    let gated = Gated::start(|_| "read_noise_late".into());
    gated.holders.iter().for_each(|name| gated.cluster.kill(name));
    wait_until("it is back while the job is still at the gate", || {
        gated.tasks("reusable_noise").iter().filter(|it| it["state"] == "succeeded").count() == 2
    });
    gated.open_gate();
    assert_eq!(gated.join()["result"], 1_600_000);
    assert_eq!(gated.tasks("reusable_noise").len(), 2);
}
