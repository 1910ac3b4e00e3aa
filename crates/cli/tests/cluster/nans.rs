//! On a farm whose nodes make different NaNs, no result of one kind of node is reused for another's.
//!
//! A node with canonical NaNs stands in for one of another architecture. On x86-64 they differ from
//! the processor's own in their sign.
#![cfg(target_arch = "x86_64")]

use serde_json::json;

use crate::harness::{Cluster, wait_until};

const X86_64: u32 = 0xffc0_0000;
const CANONICAL: u32 = 0x7fc0_0000;

#[test]
fn what_a_node_with_other_nans_computes_is_never_reused_nor_is_any_ancestor() {
    // The last node has no replica, so it admits no job.
    let usual = r#"--set n0:slots=1 --set n0:labels=["usual"]"#;
    let odd = r#"--set n6:slots=1 --set n6:labels=["odd"] --set n6:canonical_nans=true"#;
    let cluster = Cluster::start_with(&format!("--nodes 7 --slots 0 {usual} {odd}"));
    let check = |call: &str, bits: u32, reused: u32| {
        let report = cluster.run(call).ok();
        assert_eq!(
            [&report["result"], &report["tasks_reused"]],
            [&json!(bits), &json!(reused)],
            "{call}"
        );
    };
    for _ in 0..2 {
        check("nan_bits 0 --label odd", CANONICAL, 0);
        check("nan_bits_on odd --label usual", CANONICAL, 0);
    }
    check("nan_bits 0 --label usual", X86_64, 0);
    check("nan_bits 0 --label usual", X86_64, 1);

    cluster.submit("spin --label odd");
    wait_until("status says what to do", || {
        cluster.kiln(&["status"]).finish().1.contains("canonical_nans")
    });
}

#[test]
fn results_from_before_a_farm_changed_its_nans_are_not_reused() {
    let cluster = Cluster::start();
    assert_eq!(cluster.result("nan_bits 0"), X86_64);
    cluster.kiln(&["cluster", "down"]).ok();
    for path in ["n0", "n1", "n2"].map(|name| cluster.node(name).config) {
        let config = std::fs::read_to_string(&path).unwrap();
        std::fs::write(path, config.replace("canonical_nans = false", "canonical_nans = true"))
            .unwrap();
    }
    cluster.up();
    assert_eq!(cluster.result("nan_bits 0"), CANONICAL);
    assert_eq!(cluster.run("nan_bits 0").ok()["tasks_reused"], 1);
}
