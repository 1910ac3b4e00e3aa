//! What a dry run finds out, and what it does not let a guest do.

use kiln_sandbox::FirstStep;
use kiln_types::JobId;

use crate::fake::{Farm, Mention::Blob, NONE, until};

#[tokio::test]
async fn a_dry_run_tells_a_task_s_first_read_or_spawn_and_gives_up_on_anything_else() {
    let farm = Farm::new();
    let blob = farm.store.put(vec![7; 3_000_000]);
    let dry_run = |spec| farm.sandbox.dry_run(JobId([0; 16]).root(), spec);

    // On a busy machine, any one run may be out of time before it begins.
    let reader = farm.spec("sum_range", (Blob(0), 5, 2_000_005), &[&blob]).await;
    until(|| dry_run(&reader) == Some(FirstStep::Read(blob.clone(), 5..2_000_005))).await;
    let parent = farm.spec("sum_parts", (Blob(0), 1_000), &[&blob]).await;
    until(|| dry_run(&parent) == Some(FirstStep::Spawn)).await;

    let writer = farm.spec("copy", (Blob(0),), &[&blob]).await;
    assert_eq!(dry_run(&writer), None);
    let endless = farm.spec("spin", NONE, &[]).await;
    assert_eq!(dry_run(&endless), None);
}

#[tokio::test]
async fn a_dry_run_gives_up_inside_a_long_call() {
    let farm = Farm::new();
    let endless = farm.spec("endless_print", NONE, &[]).await;
    // Any one run may be out of time before it gets to that call.
    for _ in 0..20 {
        assert_eq!(farm.sandbox.dry_run(JobId([0; 16]).root(), &endless), None);
    }
}
