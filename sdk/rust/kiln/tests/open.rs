//! Open bugs, which `docs/known-issues.md` describes. Each test is expected to fail.

use std::{
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    time::{Duration, Instant},
};

use futures::{
    FutureExt, StreamExt,
    future::{Either, select},
    stream::FuturesUnordered,
};

/// In the test host, tasks share their statics.
static MAY_END: AtomicBool = AtomicBool::new(false);

#[kiln::task]
async fn step() {
    while !MAY_END.load(SeqCst) {
        std::thread::sleep(Duration::from_millis(1));
    }
}

#[test]
#[should_panic = "the stream never saw it end"]
fn a_stream_that_is_polled_in_a_loop_that_only_computes_sees_a_child_end() {
    let has_ended = kiln::testing::run(async {
        let mut running = FuturesUnordered::from_iter([kiln::spawn(step())]);
        assert!(running.next().now_or_never().is_none());
        MAY_END.store(true, SeqCst);
        let (began, mut has_ended) = (Instant::now(), false);
        while !has_ended && began.elapsed() < Duration::from_secs(1) {
            has_ended = running.next().now_or_never().is_some();
        }
        has_ended
    });
    assert!(has_ended, "the stream never saw it end");
}

#[kiln::task]
async fn nothing() {}

#[test]
#[should_panic = "the late task won"]
fn a_shared_task_that_was_late_loses_a_race_that_begins_after_it_has_been_joined() {
    let has_task_won = kiln::testing::run(async {
        let timer = kiln::time::timer(Duration::ZERO);
        let late = kiln::spawn(nothing()).map(drop).shared();
        late.clone().await;
        matches!(select(late, timer).await, Either::Left(_))
    });
    assert!(!has_task_won, "the late task won");
}

#[test]
#[should_panic = "the timer beat a child"]
fn children_that_were_in_time_beat_a_timer_though_each_gives_a_stream_many_items() {
    let count = kiln::testing::run(async {
        let children = [(); 2].map(|()| kiln::spawn(nothing()));
        futures::future::join_all(children.clone()).await;
        let mut items =
            FuturesUnordered::from_iter(children).flat_map(|_| futures::stream::iter(0..10));
        let (mut deadline, mut count) = (kiln::time::timer(Duration::ZERO), 0);
        while let Either::Right((Some(_), _)) = select(&mut deadline, items.next()).await {
            count += 1;
        }
        count
    });
    assert_eq!(count, 20, "the timer beat a child");
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Settings {
    level: Option<u32>,
}

#[kiln::task]
async fn misspell() -> serde_json::Value {
    serde_json::json!({"levle": 3})
}

#[test]
#[should_panic = "it was joined with the default"]
fn a_misspelt_field_of_a_result_is_refused() {
    let joined =
        kiln::testing::run(async { kiln::Call::<Settings>::named("misspell", &[(); 0]).await });
    assert!(joined.is_err(), "it was joined with the default");
}
