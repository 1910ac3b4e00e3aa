//! Which of a job's tasks start first, on a first build and on later ones.

use crate::harness::{Cluster, text, wait_until};

/// Enough to keep three slots busy for long after the last child has been spawned.
const ORDINARY_FILES: usize = 60;

/// Builds a tree whose last two files are a large one and a slow one. Says of each whether it
/// started before most of the others.
fn build(cluster: &Cluster, slow_ms: u32, call: &str) -> [bool; 2] {
    (0..ORDINARY_FILES).for_each(|at| _ = cluster.write(&format!("tree/file-{at}.c"), "  50"));
    cluster.write("tree/large.c", format!("{:5000}", 50));
    cluster.write("tree/slow.c", format!("{slow_ms:4}"));
    let tree = cluster.put(&cluster.path("tree"));
    last_two_start_early(cluster, &format!("sleep_for_each {tree} {call}"))
}

fn last_two_start_early(cluster: &Cluster, call: &str) -> [bool; 2] {
    let job = text(&cluster.run(call).ok()["job"]);
    let listed = cluster.kiln(&["tasks", &job]).ok();
    let tasks = listed["tasks"].as_array().unwrap().iter();
    let began = Vec::from_iter(tasks.map(|it| it["attempts"][0]["began_ms"].as_f64().unwrap()));
    let [.., before_last, last] = began[..] else { panic!("{listed}") };
    [before_last, last]
        .map(|own| began.iter().filter(|&&other| other > own).count() > ORDINARY_FILES / 3)
}

#[test]
fn a_large_file_starts_early_at_first_and_a_slow_one_after_an_edit_a_new_flag_and_a_restart() {
    let cluster = Cluster::start_with("--nodes 3 --slots 1");
    assert_eq!(build(&cluster, 1_200, "debug --user ada"), [true, false]);
    cluster.kiln(&["cluster", "down"]).ok();
    cluster.up();
    assert!(build(&cluster, 1_300, "optimised --user ada")[1]);
    assert_eq!(
        build(&cluster, 50, "optimised --user bob"),
        [true, false],
        "hints are a user's own"
    );
}

#[test]
fn a_task_that_reads_much_of_an_archive_starts_early_although_its_spec_does_not_say_so() {
    let cluster = Cluster::start_with("--nodes 3 --slots 1");
    cluster.write("archive", vec![0; 9 << 20]);
    let archive = cluster.put(&cluster.path("archive"));
    // Dry runs are cut short on a busy machine. Each user's job is a first build.
    let mut user = 0;
    wait_until("the large member starts early", || {
        user += 1;
        let call = format!("unpack_each {archive} {ORDINARY_FILES} --user user-{user}");
        last_two_start_early(&cluster, &call) == [false, true]
    });
}
