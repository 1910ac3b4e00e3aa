//! Races between children and timers, of which a parent sees nothing until both are over.

use std::{
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    task::Poll,
    thread,
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::{Either, join_all, poll_fn, select},
    stream::{FuturesOrdered, FuturesUnordered},
};
use kiln::{Task, time};

/// A timeout that the child misses, and one that it meets.
const MISSED: Duration = Duration::from_millis(1);
const MET: Duration = Duration::from_millis(200);

/// Whether each test's child may end, and whether it has. In the test host, tasks share their statics.
static GATES: [[AtomicBool; 2]; 18] = [const { [const { AtomicBool::new(false) }; 2] }; 18];

fn block_until(flag: &AtomicBool) {
    while !flag.load(SeqCst) {
        thread::sleep(Duration::from_millis(1));
    }
}

#[kiln::task]
async fn step(gate: usize) {
    block_until(&GATES[gate][0]);
}

#[kiln::task(caps(join, clock))]
async fn report_end(gate: usize, step: Task<()>) {
    _ = step.await;
    GATES[gate][1].store(true, SeqCst);
    time::sleep(Duration::MAX);
}

/// A child that is being joined, and its timer. The parent has computed until both were over.
async fn unseen_race(gate: usize, timeout: Duration) -> (Task<()>, time::Timer) {
    let mut child = kiln::spawn(step(gate));
    drop(kiln::spawn(report_end(gate, child.clone())));
    assert!((&mut child).now_or_never().is_none());
    next_turn().await;
    let timer = time::timer(timeout);
    thread::sleep(MISSED);
    GATES[gate][0].store(true, SeqCst);
    block_until(&GATES[gate][1]);
    thread::sleep(timeout);
    (child, timer)
}

async fn next_turn() {
    let mut is_over = false;
    poll_fn(|context| {
        context.waker().wake_by_ref();
        if std::mem::replace(&mut is_over, true) { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
}

async fn does_first_win(first: impl Future + Unpin, second: impl Future + Unpin) -> bool {
    matches!(select(first, second).await, Either::Left(_))
}

#[kiln::test]
async fn a_child_that_was_in_time_beats_a_timer_that_is_polled_after_it() {
    let (child, timer) = unseen_race(0, MET).await;
    assert!(does_first_win(child, timer).await);
}

#[kiln::test]
async fn a_child_that_was_in_time_beats_nested_timers() {
    let outer = time::timer(MET);
    let (child, inner) = unseen_race(1, MET).await;
    let Either::Left((Either::Left(_), _)) = select(select(child, inner), outer).await else {
        panic!("a timer won");
    };
}

#[kiln::task]
async fn large_step(gate: usize) -> String {
    block_until(&GATES[gate][0]);
    "x".repeat(60_000)
}

#[kiln::task(caps(join, clock))]
async fn report_ends(gate: usize, steps: Vec<Task<String>>) {
    join_all(steps).await;
    GATES[gate][1].store(true, SeqCst);
    time::sleep(Duration::MAX);
}

#[kiln::test]
async fn children_that_were_in_time_beat_a_timer_though_one_wait_cannot_report_them_all() {
    let steps = Vec::from_iter((0..40).map(|_| kiln::spawn(large_step(8))));
    drop(kiln::spawn(report_ends(8, steps.clone())));
    let timer = time::timer(MET);
    GATES[8][0].store(true, SeqCst);
    block_until(&GATES[8][1]);
    thread::sleep(MET);
    assert!(does_first_win(join_all(steps), timer).await);
}

#[kiln::test]
async fn a_child_that_was_in_time_beats_a_timer_that_is_polled_before_it() {
    let (child, timer) = unseen_race(2, MET).await;
    assert!(!does_first_win(timer, child).await);
}

#[kiln::test]
async fn a_child_that_was_in_time_beats_a_timer_that_the_same_wait_has_fired() {
    let (child, mut timer) = (kiln::spawn(step(3)), time::timer(MET));
    drop(kiln::spawn(report_end(3, child.clone())));
    let mut race = select(&mut timer, child);
    _ = (&mut race).now_or_never();
    GATES[3][0].store(true, SeqCst);
    block_until(&GATES[3][1]);
    time::sleep(MET);
    assert!(matches!(race.await, Either::Right(_)));
}

#[kiln::test]
async fn a_child_that_was_in_time_beats_a_timer_with_which_it_takes_turns_to_be_first() {
    let (mut child, mut timer) = unseen_race(4, MET).await;
    assert!(select(&mut child, &mut timer).now_or_never().is_none());
    assert!(!does_first_win(timer, child).await);
}

#[kiln::test]
async fn a_timer_fires_though_nothing_takes_the_end_that_it_has_found() {
    let (_child, mut timer) = unseen_race(5, MISSED).await;
    assert!((0..3).any(|_| (&mut timer).now_or_never().is_some()));
}

#[kiln::test]
async fn a_new_timer_in_each_round_fires_though_nothing_takes_an_end() {
    let _unjoined = unseen_race(9, MISSED).await;
    assert!((0..3).any(|_| time::timer(Duration::ZERO).now_or_never().is_some()));
}

#[kiln::test]
async fn children_that_were_in_time_each_beat_a_timer_that_is_polled_before_them() {
    let steps = Vec::from_iter((0..4).map(|_| kiln::spawn(large_step(10))));
    drop(kiln::spawn(report_ends(10, steps.clone())));
    let races = Vec::from_iter(steps.into_iter().map(|it| does_first_win(time::timer(MET), it)));
    GATES[10][0].store(true, SeqCst);
    block_until(&GATES[10][1]);
    thread::sleep(MET);
    assert_eq!(join_all(races).await, [false; 4]);
}

#[kiln::task]
async fn nothing() {}

#[kiln::test]
async fn a_timer_that_is_due_is_ready_at_once_if_each_end_has_been_seen() {
    let timer = time::timer(MISSED);
    nothing().await.unwrap();
    thread::sleep(MISSED);
    assert!(timer.now_or_never().is_some());
}

#[kiln::test]
async fn a_timer_fires_though_children_keep_ending() {
    let mut children = FuturesUnordered::from_iter((0..4).map(|_| kiln::spawn(nothing())));
    let mut timer = time::timer(MISSED);
    while does_first_win(children.next(), &mut timer).await {
        children.push(kiln::spawn(nothing()));
    }
}

#[kiln::test]
async fn an_end_is_not_lost_with_the_timer_that_found_it() {
    let (child, timer) = unseen_race(6, MISSED).await;
    _ = timer.now_or_never();
    child.await.unwrap();
}

#[kiln::test]
async fn a_timer_beats_a_child_that_was_late_though_their_parent_saw_neither() {
    let (child, timer) = unseen_race(7, MISSED).await;
    assert!(!does_first_win(child, timer).await);
}

#[kiln::test]
async fn a_timer_beats_a_child_that_was_late_though_their_parent_has_heard_of_both() {
    let (child, timer) = unseen_race(11, MISSED).await;
    time::timer(MISSED).await;
    assert!(!does_first_win(child, timer).await);
}

#[kiln::test]
async fn a_child_that_was_in_time_beats_a_timer_though_their_parent_has_waited_for_another() {
    let (child, timer) = unseen_race(12, MET).await;
    time::timer(MISSED).await;
    assert!(!does_first_win(timer, child).await);
}

#[kiln::test]
async fn children_that_were_in_time_beat_one_timer_in_turn() {
    let steps = Vec::from_iter((0..4).map(|_| kiln::spawn(large_step(13))));
    drop(kiln::spawn(report_ends(13, steps.clone())));
    let mut timer = time::timer(MET);
    GATES[13][0].store(true, SeqCst);
    block_until(&GATES[13][1]);
    time::timer(MET).await;
    for step in steps.into_iter().rev() {
        assert!(!does_first_win(&mut timer, step).await);
    }
    timer.await;
}

/// How many of 40 children beat a later deadline. The stream is given them latest first, so it must keep them all.
async fn count_in_time(gate: usize, handle: impl AsyncFn()) -> usize {
    let mut steps = vec![kiln::spawn(step(gate))];
    for at in 0..39 {
        steps.push(kiln::spawn(outlast(steps[at].clone())));
    }
    GATES[gate][0].store(true, SeqCst);
    assert!(outlast(steps[39].clone()).await.is_ok());
    let (mut deadline, mut count) = (time::timer(MISSED), 0);
    let mut results = FuturesOrdered::from_iter(steps.into_iter().rev());
    thread::sleep(2 * MISSED);
    while let Either::Right((Some(_), _)) = select(&mut deadline, results.next()).await {
        count += 1;
        handle().await;
    }
    count
}

#[kiln::test]
async fn children_that_were_in_time_beat_a_timer_though_an_ordered_stream_keeps_them() {
    let blob = kiln::Blob::from_bytes(b"read for each result").unwrap();
    assert_eq!(count_in_time(16, async || {}).await, 40);
    assert_eq!(count_in_time(16, next_turn).await, 40);
    assert_eq!(count_in_time(16, async || drop(blob.bytes().await)).await, 40);
    assert_eq!(count_in_time(16, async || drop(nothing().await)).await, 40);
    assert_eq!(count_in_time(16, async || time::sleep(MISSED)).await, 40);
}

#[kiln::test]
async fn the_ends_that_streams_have_taken_delay_only_one_loop_that_polls_a_timer() {
    GATES[17][0].store(true, SeqCst);
    FuturesUnordered::from_iter((0..20).map(|_| kiln::spawn(step(17)))).count().await;
    for most_polls in [23, 3] {
        let mut timer = time::timer(Duration::ZERO);
        let spin = |context: &mut std::task::Context| {
            Poll::Ready((0..most_polls).any(|_| timer.poll_unpin(context).is_ready()))
        };
        assert!(poll_fn(spin).await, "{most_polls}");
    }
}

#[kiln::test]
async fn a_new_timer_in_each_round_fires_though_each_round_leaves_a_child_unjoined() {
    let mut unjoined = Vec::new();
    for _ in 0..3 {
        unjoined.push(kiln::spawn(nothing()));
        // It has ended once a later child that joins it has.
        outlast(unjoined[unjoined.len() - 1].clone()).await.unwrap();
        let timers = [(); 2].map(|()| time::timer(Duration::ZERO).now_or_never());
        assert!(timers[1].is_some());
    }
}

#[kiln::task(caps(join))]
async fn outlast(task: Task<()>) {
    _ = task.await;
}

#[kiln::test]
async fn a_late_child_loses_though_an_unrelated_end_is_unseen() {
    let unjoined = kiln::spawn(nothing());
    outlast(unjoined.clone()).await.unwrap();
    let (child, timer) = unseen_race(14, MISSED).await;
    time::timer(MISSED).await;
    assert!(!does_first_win(child, timer).await);
}

#[kiln::test]
async fn a_child_that_was_in_time_wins_though_an_unrelated_timer_is_unseen() {
    let _unrelated = time::timer(Duration::ZERO);
    let (child, timer) = unseen_race(15, MET).await;
    time::timer(MISSED).await;
    assert!(!does_first_win(timer, child).await);
}

#[kiln::task(caps(join, clock))]
async fn race_given(task: Task<()>, timeout_ms: u64) -> bool {
    let timer = time::timer(Duration::from_millis(timeout_ms));
    time::timer(Duration::from_millis(timeout_ms + 1)).await;
    does_first_win(timer, task).await
}

#[kiln::task(caps(clock))]
async fn only_holds(_task: Task<()>) {
    time::timer(MISSED).await;
}

#[kiln::test]
async fn a_task_from_the_arguments_that_had_ended_beats_a_timer_that_fired_before_it_was_awaited() {
    let task = kiln::spawn(nothing());
    task.clone().await.unwrap();
    for timeout_ms in [0, 1] {
        assert!(!race_given(task.clone(), timeout_ms).await.unwrap());
    }
    only_holds(task).await.unwrap();
}
