//! Arguments and results, spawning and joining, and clocks.

use std::collections::BTreeMap;

use kiln_types::FailureKind;

use crate::fake::{Farm, Mention, NONE, PROBES, failure, value};

#[tokio::test]
async fn values_cross_the_boundary_with_named_fields() {
    let farm = Farm::new();
    value::<()>(farm.run("nothing", NONE).await);
    assert_eq!(value::<u64>(farm.run("add", (2, 3)).await), 5);
    let point = |x, y| BTreeMap::from([("x".to_owned(), x), ("y".to_owned(), y)]);
    assert_eq!(value::<BTreeMap<_, _>>(farm.run("flip", (point(1, 2),)).await), point(2, 1));
}

#[tokio::test]
async fn ordinary_errors_and_wrong_arguments_become_the_result() {
    let farm = Farm::new();
    let failed = failure(farm.run("parse", ("x",)).await);
    assert_eq!(failed.kind, FailureKind::Error);
    assert_eq!(failed.message, "invalid digit found in string");
    assert!(failure(farm.run("add", ("x",)).await).message.contains("arguments do not fit"));
}

#[tokio::test]
async fn chains_fans_trees_and_streams_give_the_right_answers() {
    let farm = Farm::new();
    assert_eq!(value::<u64>(farm.run("chain", (1000,)).await), 1000);
    assert_eq!(value::<u64>(farm.run("fan", (10_000,)).await), 49_995_000);
    assert_eq!(value::<u64>(farm.run("tree", (3, 4, 0)).await), 64);
    assert_eq!(value::<u64>(farm.run("streamed", (100, 7)).await), 4950);
    assert_eq!(value::<u64>(farm.run("busy_join", NONE).await), 3);
}

#[tokio::test]
async fn select_takes_whichever_child_or_timer_is_first() {
    let (farm, never_ms) = (Farm::new(), 3_600_000);
    assert_eq!(value::<u64>(farm.run("first", ([never_ms, 1, never_ms],)).await), 1);
    assert_eq!(value::<String>(farm.run("race", (1, never_ms)).await), "finished");
    assert_eq!(value::<String>(farm.run("race", (never_ms, 5)).await), "cancelled");
    assert_eq!(value::<String>(farm.run("cancel_child", NONE).await), "cancelled");
}

#[tokio::test]
async fn cancels_in_a_row_are_awaited_together_before_anything_else_that_the_guest_does() {
    let farm = Farm::new();
    let host = farm.host();
    value::<()>(host.run(farm.spec("cancel_in_rows", (3,), &[]).await).await.unwrap());
    let row = "3 cancels acknowledged";
    assert_eq!(host.record.lock().lines, [row, "logged", row, "printed", row]);
}

#[tokio::test]
async fn a_task_handle_can_be_joined_by_its_parent_and_by_a_sibling() {
    let both: [String; 2] = value(Farm::new().run("pass_handle", ("hello",)).await);
    assert_eq!(both, ["hello", "hello"]);
}

#[tokio::test]
async fn a_child_can_come_from_another_module() {
    let farm = Farm::new();
    // The same code with an empty custom section at its end.
    let other = farm.store.put([&PROBES[..], b"\x00\x02\x01x"].concat());
    let (host, args) = (farm.host(), (Mention::Blob(0), 4, 5));
    assert_eq!(
        value::<u64>(host.run(farm.spec("add_in", args, &[&other]).await).await.unwrap()),
        9
    );
    assert_eq!(host.record.lock().spawned[0].module, other);
    assert_eq!(value::<String>(farm.run("refused_module", NONE).await), "bad_module");
}

#[tokio::test]
async fn every_refusal_reaches_the_parent_typed_and_with_advice() {
    let farm = Farm::new();
    for (way, expected_code, advice) in [
        ("oversized_arguments", "oversized_arguments", "write them to a blob"),
        ("missing_capability", "missing_capability", "`write` capability"),
        ("unknown_entrypoint", "unknown_entrypoint", "use one of"),
        ("label", "no_eligible_node", "drop a label"),
    ] {
        let (code, message): (String, String) = value(farm.run("refused", (way,)).await);
        assert_eq!(code, expected_code);
        assert!(message.contains(advice), "{message}");
    }
}

#[tokio::test]
async fn a_parent_passes_on_the_panic_of_its_child_with_its_backtrace() {
    let failed = failure(Farm::new().run("child_panics", NONE).await);
    assert_eq!(failed.kind, FailureKind::Error);
    assert!(failed.message.ends_with("in the child"), "{failed:#?}");
    assert!(failed.backtrace[0].contains("give_up"), "{failed:#?}");
}

#[tokio::test]
async fn processor_time_counts_computing_but_not_sleeping() {
    let farm = Farm::new();
    let (passed_ms, used_ms): (u64, u64) = value(farm.run("burn", (50,)).await);
    assert!(used_ms >= 50 && passed_ms >= used_ms / 2, "{passed_ms} {used_ms}");
    for waiter in ["sleep", "timer"] {
        let (passed_ms, used_ms): (u64, u64) = value(farm.run(waiter, (300,)).await);
        assert!(passed_ms >= 300 && used_ms < 150, "{waiter}: {passed_ms} {used_ms}");
    }
}

#[tokio::test]
async fn log_lines_reach_the_host_in_order() {
    let farm = Farm::new();
    let host = farm.host();
    host.run(farm.spec("say", (["one", "two"],), &[]).await).await.unwrap();
    assert_eq!(host.record.lock().lines, ["one", "two"]);
}

#[tokio::test]
async fn a_canonical_nan_has_the_same_bits_on_every_processor() {
    let config = kiln_sandbox::SandboxConfig {
        canonical_nans: true,
        max_guests: 1,
        ..crate::fake::config()
    };
    let farm = Farm::on(kiln_sandbox::Sandbox::new(config));
    assert_eq!(value::<u32>(farm.run("nan_bits", (0f32,)).await), 0x7fc0_0000);
}
