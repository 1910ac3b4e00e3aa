//! A guest can do only what it has declared, and only to what it holds.

use kiln_types::{Cap, Caps, FailureKind};

use crate::fake::{Farm, Mention, NONE, failure, value};

#[tokio::test]
async fn each_call_is_denied_without_its_capability_whatever_else_is_declared() {
    let farm = Farm::new();
    let calls: [(Cap, &[&str]); 7] = [
        (Cap::Spawn, &["spawn", "cancel"]),
        (Cap::Join, &["watch"]),
        (Cap::Read, &["read", "prefetch", "prefetch-path", "lookup", "entries"]),
        (Cap::Write, &["create", "write", "finish", "discard", "make-tree"]),
        (Cap::Publish, &["publish"]),
        (Cap::Log, &["log"]),
        (Cap::Clock, &["monotonic-ns", "processor-ns", "sleep", "wait"]),
    ];
    for (cap, calls) in calls {
        for call in calls {
            let mut spec = farm.spec("undeclared", (call,), &[]).await;
            (spec.caps, spec.grants) = (Caps::all().without(cap), Caps::all());
            let failed = failure(farm.host().run(spec).await.unwrap());
            assert_eq!(failed.kind, FailureKind::Denied(cap), "{call}");
        }
    }
}

#[tokio::test]
async fn no_call_accepts_an_id_that_was_never_given() {
    let farm = Farm::new();
    let calls = "spawn spawn-module spawn-task watch cancel describe length read prefetch lookup entries \
                 prefetch-path write finish discard make-tree make-folder publish";
    for call in calls.split(' ') {
        for id in [0, 1, u32::MAX] {
            let failed = failure(farm.run("forge", (call, id)).await);
            assert_eq!(failed.kind, FailureKind::Misuse, "{call}");
            assert!(failed.message.contains("does not hold"), "{call}: {failed}");
        }
    }
}

#[tokio::test]
async fn mentioning_a_handle_in_a_value_grants_nothing() {
    let failed = failure(Farm::new().run("read_text", (Mention::Blob(0),)).await);
    assert!(failed.message.contains("expected the handle of a blob"), "{failed}");
}

#[tokio::test]
async fn a_blob_cannot_pass_for_a_tree() {
    let farm = Farm::new();
    let blob = farm.store.put("bytes");
    for call in ["lookup", "entries", "make-folder"] {
        let failed = failure(farm.run_with("forge", (call, 0), &[&blob]).await);
        assert!(failed.message.contains("as a Tree"), "{call}: {failed}");
    }
}

#[tokio::test]
async fn only_a_parent_may_cancel() {
    assert_eq!(value::<String>(Farm::new().run("cancel_sibling", NONE).await), "misuse");
}
