//! A module is compiled by one machine, and the others fetch its code.

use std::fs;

use crate::{
    harness::{Cluster, text, wait_until},
    modules::{slow_to_compile, unique},
};

const WORKERS: [&str; 3] = ["n3", "n4", "n5"];

/// Each worker has its name as a label, and a cache of modules of its own, as if it were a machine.
/// `more` are further flags.
fn separate_machines(more: &str) -> Cluster {
    let apart = WORKERS.map(|name| {
        format!(r#"--set {name}:slots=1 --set {name}:labels=["{name}"] --set {name}:module_cache=../../cache-{name}"#)
    });
    Cluster::start_with(&format!("--nodes 6 --slots 0 {} {more}", apart.join(" ")))
}

/// Stores the module, with a custom section of 4 MiB that makes it worth sharing.
fn put_large(cluster: &Cluster, wasm: Vec<u8>) -> String {
    cluster.put(
        &cluster
            .write("large.wasm", [wasm, vec![0, 0x80, 0x80, 0x80, 2], vec![0; 4 << 20]].concat()),
    )
}

/// Stores the module with a custom section of 256 KiB, which makes it as large as a small Rust one.
fn put_small(cluster: &Cluster, wasm: Vec<u8>) -> String {
    let padded = [wasm, vec![0, 0x80, 0x80, 0x10], vec![0; 256 << 10]].concat();
    cluster.put(&cluster.write("small.wasm", padded))
}

fn submit_to(cluster: &Cluster, module: &str, worker: &str) -> String {
    text(&cluster.kiln(&["submit", module, "tiny", "--label", worker]).ok()["job"])
}

/// The workers whose logs have `words`.
fn logged(cluster: &Cluster, words: &str) -> Vec<&'static str> {
    let log = |name| fs::read_to_string(cluster.dir.join(format!("logs/{name}.log"))).unwrap();
    WORKERS.into_iter().filter(|&name| log(name).contains(words)).collect()
}

#[test]
fn machines_that_want_a_module_at_once_or_later_do_not_each_compile_it() {
    let cluster = separate_machines("");
    let module = put_large(&cluster, slow_to_compile(1_200));
    for job in ["n3", "n4"].map(|worker| submit_to(&cluster, &module, worker)) {
        cluster.kiln(&["join", &job]).ok();
    }
    cluster.kiln(&["join", &submit_to(&cluster, &module, "n5")]).ok();
    assert_eq!(logged(&cluster, "compiling a module").len(), 1);
}

#[test]
fn another_machine_takes_over_if_the_one_that_is_compiling_dies() {
    let cluster = separate_machines("");
    let module = put_large(&cluster, slow_to_compile(1_200));
    submit_to(&cluster, &module, "n3");
    wait_until("n3 compiles", || logged(&cluster, "compiling a module") == ["n3"]);
    cluster.kill("n3");
    for job in ["n4", "n5"].map(|worker| submit_to(&cluster, &module, worker)) {
        cluster.kiln(&["join", &job]).ok();
    }
    assert!(logged(&cluster, "compiling a module").len() <= 2);
}

#[test]
fn code_from_an_engine_with_other_settings_is_never_used() {
    let cluster = separate_machines("--set n4:canonical_nans=true");
    let module = put_large(&cluster, unique(""));
    for worker in WORKERS {
        cluster.kiln(&["join", &submit_to(&cluster, &module, worker)]).ok();
    }
    assert_eq!(logged(&cluster, "compiling a module"), ["n3", "n4"]);
    assert_eq!(logged(&cluster, "cannot fetch"), [""; 0]);
}

#[test]
fn a_machine_that_comes_long_after_the_code_was_collected_still_finds_it() {
    let cluster = separate_machines("--set store.hold_ms=1000");
    let module = put_large(&cluster, unique(""));
    cluster.kiln(&["join", &submit_to(&cluster, &module, "n3")]).ok();
    let archives =
        (0..6).map(|n| cluster.node(&format!("n{n}")).dir.unwrap().join("store/archive"));
    let has_entries = |dir| fs::read_dir(dir).is_ok_and(|mut users| users.next().is_some());
    wait_until("the code is archived", || archives.clone().any(has_entries));
    // The catalog refuses a pack for five periods after collecting it.
    std::thread::sleep(std::time::Duration::from_secs(10));
    cluster.kiln(&["join", &submit_to(&cluster, &module, "n4")]).ok();
    assert_eq!(logged(&cluster, "compiling a module"), ["n3"]);
}

#[test]
fn a_small_module_can_be_shared_too_even_if_the_first_machine_to_compile_it_dies() {
    let cluster = separate_machines("--set shares_small_modules=true");
    let module = put_small(&cluster, slow_to_compile(1_200));
    submit_to(&cluster, &module, "n3");
    wait_until("n3 compiles", || logged(&cluster, "compiling a module") == ["n3"]);
    cluster.kill("n3");
    cluster.kiln(&["join", &submit_to(&cluster, &module, "n4")]).ok();
    wait_until("the code is shared", || !logged(&cluster, "shared the code of").is_empty());
    cluster.kiln(&["join", &submit_to(&cluster, &module, "n5")]).ok();
    assert!(!logged(&cluster, "compiling a module").contains(&"n5"));
}
