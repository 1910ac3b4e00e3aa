//! Each way of misbehaving fails that task alone, and says why.

use kiln_types::FailureKind::{self, *};

use crate::fake::{Farm, NONE, failure, value};

async fn check(
    probe: &str,
    args: impl serde::Serialize,
    kind: FailureKind,
    says: &str,
    frame: &str,
) {
    let farm = Farm::new();
    let host = farm.host();
    let failed = failure(host.run(farm.spec(probe, args, &[]).await).await.unwrap());
    assert_eq!(failed.kind, kind, "{failed:#?}");
    assert!(failed.message.contains(says) && failed.message.len() <= 4096, "{failed:#?}");
    let is_named = failed.backtrace.iter().any(|name| name.contains(frame));
    assert!(is_named || frame.is_empty(), "{failed:#?}");
    assert_eq!(host.record.lock().freed_count, 1);
    assert_eq!(value::<u64>(farm.run("add", (1, 1)).await), 2);
}

#[tokio::test]
async fn a_guest_that_spins_or_sleeps_past_its_time_fails() {
    check("endless_loop", NONE, TimeLimit, "200ms", "probes::hostile::spin_for_ever").await;
    check("oversleep", NONE, TimeLimit, "200ms", "").await;
}

#[tokio::test]
async fn time_runs_out_inside_a_long_call() {
    check("endless_print", NONE, TimeLimit, "200ms", "").await;
}

#[tokio::test]
async fn a_new_folders_entries_are_charged_what_they_take_the_node() {
    check("heavy_folder", NONE, MemoryLimit, "to one call", "").await;
}

#[tokio::test]
async fn overflowing_either_stack_fails() {
    check("stack_overflow", NONE, StackOverflow, "out of stack", "hostile::recurse").await;
    check("large_frames", NONE, StackOverflow, "out of stack", "hostile::recurse_widely").await;
}

#[tokio::test]
async fn hoarding_memory_or_handles_fails() {
    check("memory_bomb", NONE, MemoryLimit, "raise `memory`", "hostile::hoard").await;
    check("result_flood", NONE, MemoryLimit, "raise `memory`", "").await;
    check("handle_flood", NONE, MemoryLimit, "raise `memory`", "").await;
}

#[tokio::test]
async fn what_a_call_copies_out_of_a_guest_is_bounded_and_charged_to_the_node() {
    check("aliased_labels", (240,), MemoryLimit, "to one call", "").await;

    let farm = Farm::new();
    let host = farm.host();
    host.run(farm.spec("aliased_labels", (28,), &[]).await).await.unwrap();
    assert!(host.record.lock().memory_bytes > 7 << 20);
}

#[tokio::test]
async fn a_panic_gives_its_message_its_place_and_its_function() {
    check("panic", ("oh no",), Panic, "oh no", "probes::hostile::give_up").await;
    check("panic", ("é".repeat(20_000),), Panic, "hostile.rs:", "give_up").await;
    check("trap", NONE, Trap, "unreachable", "probes::hostile").await;
}

#[tokio::test]
async fn floods_meet_their_limits() {
    check("log_flood", ("line",), LogLimit, "65536 bytes", "").await;
    check("log_flood", ("",), LogLimit, "65536 bytes", "").await;
    check("child_flood", NONE, Error, "100 live children", "").await;
    check("writer_flood", NONE, Error, "16 blobs are open", "").await;
    check("publish_flood", NONE, Error, "1024 names", "").await;
}

#[tokio::test]
async fn breaking_the_boundarys_rules_fails() {
    check("oversized_result", NONE, Misuse, "write it to a blob", "").await;
    check("return_task", NONE, Misuse, "returned a task handle", "").await;
    check("wait_for_nothing", NONE, Misuse, "not for any task", "").await;
}

#[tokio::test]
async fn an_error_of_wasmtimes_own_may_be_the_machines_and_so_taints() {
    for (probe, is_tainted) in [("garbled_log", true), ("return_task", false)] {
        let farm = Farm::new();
        let host = farm.host();
        assert_eq!(
            failure(host.run(farm.spec(probe, NONE, &[]).await).await.unwrap()).kind,
            Misuse
        );
        assert_eq!(host.record.lock().is_tainted, is_tainted, "{probe}");
    }
}
