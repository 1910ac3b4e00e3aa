//! Open bugs, which `docs/known-issues.md` describes. Each test is expected to fail.

use std::{
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    time::{Duration, Instant},
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};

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
