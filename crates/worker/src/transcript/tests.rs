//! Each test plays one task's attempts in turn, and keeps their parts as a ledger would.

use kiln_types::{JobId, SpecHash};

use super::*;

const SECOND: Duration = Duration::from_secs(1);

fn child(number: u32) -> TaskId {
    JobId([1; 16]).root().child(SpecHash([0; 32]), number)
}

#[derive(Default)]
struct Kept(Vec<u8>);

impl Kept {
    fn start(&self, is_binding: bool) -> Transcript {
        Transcript::new(
            Replay { steps: self.0.clone().into(), is_binding, clock: 65 * SECOND },
            true,
        )
    }

    /// Returns whether there was a part, and that was complete.
    fn take_from(&mut self, attempt: &mut Transcript) -> bool {
        let Some(part) = attempt.take_part() else { return false };
        assert!(part.offset as usize <= self.0.len());
        self.0.truncate(part.offset as usize);
        self.0.extend(part.steps);
        part.is_complete
    }

    fn spawn(&mut self, attempt: &mut Transcript, number: u32) {
        attempt.note_spawn(child(number), child(number));
        self.take_from(attempt);
    }

    /// An attempt that reads the time, spawns three children, and hears of them backwards.
    fn after_three_children() -> (Self, Transcript) {
        let mut kept = Self::default();
        let mut attempt = kept.start(false);
        kept.begin(&mut attempt, 100 * SECOND);
        for number in [2, 1, 0] {
            attempt.note_heard(&[]);
            attempt.note_heard(&[child(number)]);
        }
        (kept, attempt)
    }

    fn begin(&mut self, attempt: &mut Transcript, now: Duration) -> Duration {
        let read = attempt.read(ClockKind::Wall, now);
        (0..3).for_each(|number| self.spawn(attempt, number));
        read
    }
}

fn hear_in_order(attempt: &mut Transcript) -> Vec<TaskId> {
    let next = || attempt.next_in_order().inspect(|tasks| attempt.note_heard(tasks));
    std::iter::from_fn(next).flatten().collect()
}

#[tokio::test(start_paused = true)]
async fn a_later_attempt_is_shown_the_same_and_its_monotonic_clock_goes_on_from_there() {
    let (mut kept, mut first) = Kept::after_three_children();
    assert!(!first.has_slept());
    tokio::time::advance(5 * SECOND).await;
    kept.spawn(&mut first, 3);
    tokio::time::advance(60 * SECOND).await;

    let (mut second, before) = (kept.start(true), kept.0.clone());
    assert_eq!(kept.begin(&mut second, 200 * SECOND), 100 * SECOND);
    for number in [2, 1, 0] {
        assert_eq!(second.repeat_wait(Some(SECOND)), Some(vec![]));
        assert_eq!(second.repeat_wait(None), Some(vec![child(number)]));
    }
    assert!(second.has_slept());
    kept.spawn(&mut second, 3);
    assert_eq!(kept.0, before);
    assert_eq!(second.read(ClockKind::Monotonic, Duration::ZERO), 65 * SECOND);
    assert_eq!(second.read(ClockKind::Wall, 200 * SECOND), 200 * SECOND);
    assert_eq!(second.read(ClockKind::Monotonic, Duration::ZERO), 65 * SECOND);
    assert!(!second.has_slept());
}

#[tokio::test(start_paused = true)]
async fn the_time_that_a_task_was_away_counts_once_it_hears_of_an_end() {
    let mut kept = Kept::default();
    for expected in [Duration::ZERO, 65 * SECOND] {
        let mut attempt = kept.start(!kept.0.is_empty());
        kept.spawn(&mut attempt, 0);
        assert_eq!(attempt.read(ClockKind::Monotonic, Duration::ZERO), Duration::ZERO);
        attempt.is_part_due_within(Duration::ZERO).then(|| kept.take_from(&mut attempt));
        attempt.note_wait(None, &[child(0)]);
        assert_eq!(attempt.read(ClockKind::Monotonic, Duration::ZERO), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_retry_that_restarts_counts_none_of_the_first_trys_time() {
    let mut kept = Kept::default();
    for (is_binding, takes, now) in [(false, 400, 400), (false, 0, 0), (true, 0, 65)] {
        let mut attempt = kept.start(is_binding);
        kept.spawn(&mut attempt, 0);
        tokio::time::advance(takes * SECOND).await;
        if attempt.repeat_wait(None).is_none() {
            attempt.note_wait(None, &[child(0)]);
        }
        kept.spawn(&mut attempt, 1);
        attempt.read(ClockKind::Monotonic, Duration::ZERO);
        kept.take_from(&mut attempt);
        assert_eq!(attempt.read(ClockKind::Monotonic, Duration::ZERO), now * SECOND);
    }
}

/// A reading from before a spawn is kept with that spawn. One that is lost is made again, and is not behind.
#[tokio::test(start_paused = true)]
async fn the_time_that_a_task_was_away_counts_though_it_has_lost_its_last_reading() {
    let mut kept = Kept::default();
    for away in [Duration::ZERO, 65 * SECOND] {
        let mut attempt = kept.start(!kept.0.is_empty());
        assert_eq!(attempt.read(ClockKind::Monotonic, Duration::ZERO), Duration::ZERO);
        kept.spawn(&mut attempt, 0);
        assert_eq!(attempt.read(ClockKind::Monotonic, Duration::ZERO), away);
        tokio::time::advance(SECOND).await;
        attempt.note_wait(None, &[child(0)]);
        assert_eq!(attempt.read(ClockKind::Monotonic, Duration::ZERO), away + SECOND);
    }
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic = "the cancel does not stand"]
fn a_cancel_stands_though_the_transcript_is_full() {
    let (mut kept, mut first) = Kept::after_three_children();
    first.note_heard(&vec![child(0); MAX_TRANSCRIPT_BYTES / size_of::<TaskKey>()]);
    first.note_cancel(child(0));
    assert!(kept.take_from(&mut first), "the cancel does not stand");
}

#[tokio::test(start_paused = true)]
async fn a_parent_whose_readings_had_no_room_repeats_its_cancel_and_hears_of_each_end_once() {
    let mut kept = Kept::default();
    let begin = |kept: &mut Kept, sleep_count| {
        let mut attempt = kept.start(true);
        kept.begin(&mut attempt, SECOND);
        for it in 1..sleep_count {
            attempt.has_slept();
            assert_eq!(attempt.read(ClockKind::Wall, it * SECOND), it * SECOND);
        }
        attempt
    };
    let mut first = begin(&mut kept, 420_000);
    first.note_heard(&[child(1)]);
    first.note_cancel(child(0));
    assert!(kept.take_from(&mut first) && kept.0.len() > MAX_TIMED_BYTES);
    for sleep_count in [410_000, 430_000] {
        let mut next = begin(&mut kept, sleep_count);
        next.note_cancel(child(0));
        kept.take_from(&mut next);
        assert_eq!(next.repeat_wait(None), None);
        assert_eq!((hear_in_order(&mut next), next.must_give_way()), (vec![child(1)], false));
    }
}

#[test]
fn a_cancel_stands_though_its_parent_has_read_its_processor_time() {
    let (mut kept, mut first) = Kept::after_three_children();
    first.read(ClockKind::Processor, SECOND);
    first.note_cancel(child(0));
    assert!(kept.take_from(&mut first), "the cancel does not stand");
}

#[test]
fn a_retry_reads_the_real_time_but_keeps_the_order_of_ends_however_often_it_restarts() {
    let (mut kept, mut first) = Kept::after_three_children();
    kept.spawn(&mut first, 3);
    for (is_binding, now, read) in [(false, 200, 200), (true, 300, 200), (false, 400, 400)] {
        let mut attempt = kept.start(is_binding);
        assert_eq!(kept.begin(&mut attempt, now * SECOND), read * SECOND);
        assert_eq!(attempt.repeat_wait(None), None);
        assert_eq!(hear_in_order(&mut attempt), [2, 1, 0].map(child));
    }
}

#[test]
fn an_attempt_that_departs_gives_way_just_if_a_cancel_stands_that_it_has_yet_to_repeat() {
    for (reads_processor, is_binding) in [(false, true), (false, false), (true, true)] {
        let mut kept = Kept::default();
        let begin = |kept: &mut Kept| {
            let mut attempt = kept.start(is_binding);
            reads_processor.then(|| attempt.read(ClockKind::Processor, SECOND));
            kept.spawn(&mut attempt, 0);
            attempt
        };
        let mut first = begin(&mut kept);
        first.note_cancel(child(0));
        let stands = kept.take_from(&mut first) && is_binding;
        assert_eq!(stands, is_binding);
        for repeats_it in [false, true] {
            let mut second = begin(&mut kept);
            repeats_it.then(|| second.note_cancel(child(0)));
            second.depart();
            assert_eq!(second.must_give_way(), stands && !repeats_it);
        }
    }
}

#[test]
fn a_guest_that_spins_on_a_clock_leaves_a_short_transcript_that_still_has_the_order_of_ends() {
    let mut kept = Kept::default();
    let begin = |kept: &mut Kept| {
        let mut attempt = kept.start(true);
        (0..900_000).for_each(|it| _ = attempt.read(ClockKind::Wall, Duration::from_micros(it)));
        kept.begin(&mut attempt, SECOND);
        attempt
    };
    let mut first = begin(&mut kept);
    [1, 0].into_iter().for_each(|it| first.note_heard(&[child(it)]));
    first.note_cancel(child(2));
    assert!(kept.take_from(&mut first) && kept.0.len() < 4 * MAX_READINGS_IN_A_ROW as usize);
    let mut second = begin(&mut kept);
    assert_eq!([1, 0].map(|_| second.repeat_wait(None)), [1, 0].map(|it| Some(vec![child(it)])));
    second.note_cancel(child(2));
    second.depart();
    assert!(!second.must_give_way());
}

#[test]
fn a_transcript_has_room_for_a_long_chain_of_children_and_then_stops_growing() {
    let mut kept = Kept::default();
    let mut first = kept.start(true);
    for number in 0..400_000 {
        kept.spawn(&mut first, number);
        first.note_heard(&[child(number)]);
    }
    assert!(kept.0.len() <= MAX_TRANSCRIPT_BYTES && first.size_bytes() < 100);
    let mut second = kept.start(true);
    for number in 0..250_000 {
        kept.spawn(&mut second, number);
        assert_eq!(second.repeat_wait(None), Some(vec![child(number)]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_parent_that_polls_a_child_two_million_times_repeats_that_and_its_cancel() {
    let (mut kept, mut sums) = (Kept::default(), Vec::new());
    for is_repeat in [false, true] {
        let (mut attempt, mut sum) = (kept.start(is_repeat), Duration::ZERO);
        kept.spawn(&mut attempt, 0);
        for turn in 0..2_000_000 {
            sum += attempt.read(ClockKind::Monotonic, Duration::ZERO);
            assert_eq!(attempt.repeat_wait(Some(Duration::ZERO)).is_some(), is_repeat);
            if !is_repeat {
                attempt.note_wait(Some(Duration::ZERO), &[]);
                if turn % 100 == 0 {
                    tokio::time::advance(SECOND / 500).await;
                }
            }
        }
        attempt.note_cancel(child(0));
        assert!(kept.take_from(&mut attempt) != is_repeat && !attempt.must_give_way());
        sums.push(sum);
    }
    assert!(sums[0] == sums[1] && sums[0] > 2_000_000 * 19 * SECOND);
}
