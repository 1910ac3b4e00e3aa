//! Each kind of handle, and what holding one allows.

use serde_json::json;

use crate::harness::{Cluster, noise, text};

#[test]
fn blobs_go_in_by_handle_are_read_by_range_and_come_out_as_streams() {
    let cluster = Cluster::start();
    let bytes = noise(5 << 20);
    let blob = cluster.put(&cluster.write("in", &bytes));
    assert_eq!(
        cluster.result(&format!("read_range {blob} 3000000 3000100")),
        json!(bytes[3_000_000..3_000_100])
    );
    let sum: u64 = bytes.iter().map(|&byte| u64::from(byte)).sum();
    assert_eq!(cluster.result(&format!("sum_parts {blob} 500000")), sum);
    assert_eq!(
        cluster.result(&format!("copy {blob}")),
        blob,
        "a handle depends on the bytes alone"
    );

    let written = cluster.result("write_pattern 4000000");
    assert!(cluster.get(&written).into_iter().eq((0..4_000_000).map(|i| (i % 251) as u8)));
    // A result can be the next job's argument, whether it is in a pack or rode in the log.
    assert_eq!(cluster.result(&format!("read_range {} 251 253", text(&written))), json!([0, 1]));
    let small = cluster.result("write_text hello");
    assert_eq!(cluster.get(&small), b"hello");
    assert_eq!(cluster.result(&format!("read_text {}", text(&small))), "hello");
}

#[test]
fn children_whose_arguments_are_still_being_stored_can_be_joined_passed_on_and_cancelled() {
    let sums: Vec<_> = (5_000..5_700).collect();
    assert_eq!(Cluster::start().result("hand_out 700"), json!([sums, true]));
}

#[test]
fn a_tree_grants_what_is_inside_it() {
    let cluster = Cluster::start();
    cluster.write("in/a.txt", "one");
    cluster.write("in/deep/b.txt", "two");
    let tree = cluster.put(&cluster.path("in"));
    assert_eq!(
        cluster.result(&format!("list_tree {tree}")),
        json!(["a.txt", "deep/", "deep/b.txt"])
    );
    assert_eq!(cluster.result(&format!("read_file {tree} deep/b.txt")), "two");
    assert_eq!(cluster.result(r#"make_tree [["a.txt","one"],["deep/b.txt","two"]]"#), tree);
    cluster.run(&format!("read_text {tree}")).fails("bad_arguments");
}

#[test]
fn a_file_inside_a_tree_can_be_fetched_by_the_handle_that_a_task_would_print() {
    let (cluster, elsewhere) = (Cluster::start_with("--nodes 1"), Cluster::start_with("--nodes 1"));
    let files = [("in/file", noise(100_000)), ("in/deep/small", noise(9))];
    let files = files.map(|(path, bytes)| (cluster.write(path, &bytes), bytes));
    let job = cluster.run(&format!("list_tree {}", cluster.put(&cluster.path("in")))).ok();
    // A handle depends on the bytes alone, so another cluster tells it without storing the file here.
    let out = cluster.path("out");
    let get =
        |path| cluster.kiln(&["get", &elsewhere.put(path), "--in", &text(&job["job"]), "-o", &out]);
    for (path, bytes) in &files {
        get(path).ok();
        assert!(std::fs::read(&out).unwrap() == *bytes);
    }
    get(&cluster.write("other", noise(10))).fails("unknown_object");
}

#[test]
fn a_task_handle_goes_down_to_be_joined_and_never_up() {
    let cluster = Cluster::start();
    assert_eq!(cluster.result("pass_handle hello"), json!(["hello", "hello"]));
    let large = "x".repeat(20_000);
    assert_eq!(cluster.result(&format!("pass_handle {large}")), json!([large, large]));
    cluster.run("return_task").fails("misuse");
    assert_eq!(cluster.result("cancel_sibling"), "misuse");
}

#[test]
fn a_module_is_a_blob_that_a_guest_can_spawn_from() {
    let cluster = Cluster::start();
    let module = cluster.put(&crate::harness::PROBES);
    assert_eq!(cluster.kiln(&["run", &module, "add_in", &module, "2", "3"]).ok()["result"], 5);
}

#[test]
fn a_forged_handle_fails_its_task() {
    let cluster = Cluster::start();
    for call in
        ["read", "lookup", "publish", "spawn", "spawn-task", "watch", "cancel", "make-folder"]
    {
        cluster.run(&format!("forge {call} 7")).fails("misuse");
    }
}
