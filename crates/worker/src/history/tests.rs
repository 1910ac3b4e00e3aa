use std::sync::LazyLock;

use tokio::time::advance;

use super::*;

const SECOND: Duration = Duration::from_secs(1);

/// What the ledger would have.
struct Log(Replay);

impl Log {
    fn new() -> Self {
        Self(Replay::empty(kiln_types::JobId([1; 16]).root()))
    }

    /// Starts an attempt while the shard's clock is known to be within these seconds.
    fn attempt(&self, least_s: u32, most_s: u32) -> EventHistory {
        let mut history = EventHistory::new(self.0.clone(), true);
        history.start_clock(&(least_s * SECOND..=most_s * SECOND));
        history
    }

    fn command(&mut self, history: &mut EventHistory, command: Command) {
        self.0.commands = history.note_command(command).unwrap();
        self.record(history);
    }

    fn record(&mut self, history: &mut EventHistory) {
        let Some(markers) = history.take_markers() else { return };
        assert_eq!(markers.offset, self.0.markers_len_bytes);
        self.0.markers = [self.0.markers.clone(), markers.bytes].concat().into();
        (self.0.markers_len_bytes, self.0.clock) =
            (self.0.markers.len() as u64, Some(markers.clock));
    }
}

static COMMAND: LazyLock<Command> = LazyLock::new(|| Command::Cancel(Log::new().0.of.task));

fn monotonic(history: &mut EventHistory) -> Duration {
    history.read(ClockKind::Monotonic, Duration::ZERO).unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_replay_is_given_every_wait_and_reading_again_and_is_then_live() {
    let mut log = Log::new();
    let run = async |history: &mut EventHistory, own: Duration, heard: [&[u64]; 4]| {
        let mut told = Vec::new();
        for (round, numbers) in (1..).zip(heard) {
            advance(SECOND).await;
            let clocks = [ClockKind::Wall, ClockKind::Monotonic, ClockKind::Processor];
            let readings = clocks.map(|it| history.read(it, own * round).unwrap());
            let answer = match (history.replay_wait(true).unwrap(), numbers.last()) {
                (WaitAnswer::Live, last) => {
                    history.record_wait(numbers, 0);
                    let ends = |&through| WaitAnswer::Ends {
                        count: numbers.len(),
                        through,
                        timer_count: 0,
                    };
                    last.map_or(WaitAnswer::Nothing, ends)
                }
                (replayed, _) => replayed,
            };
            told.push((readings, answer));
        }
        told
    };
    let mut first = log.attempt(0, 0);
    // A task from its arguments may have ended before one that it has heard of.
    let told = run(&mut first, 7 * SECOND, [&[], &[5, 9], &[], &[2]]).await;
    log.command(&mut first, *COMMAND);

    let mut second = log.attempt(50, 50);
    assert_eq!(run(&mut second, SECOND, [&[1]; 4]).await, told);
    assert_eq!(second.note_command(*COMMAND), Ok(log.0.commands));
    assert_eq!(second.replay_wait(false), Ok(WaitAnswer::Live));
    assert_eq!(second.read(ClockKind::Processor, 5 * SECOND), Ok(29 * SECOND));
    assert_eq!(monotonic(&mut second), 54 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn a_guest_that_asks_for_something_else_has_diverged() {
    let mut log = Log::new();
    let mut first = log.attempt(0, 0);
    first.read(ClockKind::Wall, SECOND).unwrap();
    log.command(&mut first, *COMMAND);

    assert_eq!(log.attempt(0, 0).replay_wait(true), Err(Diverged));
    assert_eq!(log.attempt(0, 0).read(ClockKind::Processor, SECOND), Err(Diverged));
    let mut reads_twice = log.attempt(0, 0);
    assert_eq!([0, 1].map(|_| reads_twice.read(ClockKind::Wall, SECOND).is_ok()), [true, false]);
    let mut never_reads = log.attempt(0, 0);
    assert_eq!([0, 1].map(|_| never_reads.note_command(*COMMAND).is_ok()), [true, false]);
}

#[tokio::test(start_paused = true)]
async fn a_restart_never_gains_time_and_is_never_behind_an_end_that_it_hears_of() {
    let mut log = Log::new();
    // The shard's clock may really have said 102 s then, and may say 110 s now.
    let mut first = log.attempt(100, 102);
    first.start_timer(9 * SECOND, 100 * SECOND).unwrap();
    log.record(&mut first);
    let mut second = log.attempt(110, 113);
    second.start_timer(9 * SECOND, 113 * SECOND).unwrap();
    assert_eq!(monotonic(&mut second), 8 * SECOND);
    assert_eq!(second.count_timers_due_by(110 * SECOND), 1);
    second.fire_timers(1).unwrap();
    assert_eq!(monotonic(&mut second), 9 * SECOND);
    second.note_heard(112 * SECOND);
    assert_eq!(monotonic(&mut second), 10 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn an_hour_of_spinning_on_a_clock_takes_under_a_megabyte_and_is_replayed_exactly() {
    let mut log = Log::new();
    let spin = |history: &mut EventHistory, step: Duration| {
        let mut read = |count: u32| history.read(ClockKind::Processor, step * count).unwrap();
        (0..).position(|count| read(count) >= 3_600 * SECOND)
    };
    let mut first = log.attempt(0, 0);
    let count = spin(&mut first, SECOND / 500);
    log.command(&mut first, *COMMAND);
    assert!(log.0.markers_len_bytes < 1 << 20, "{} bytes", log.0.markers_len_bytes);
    assert_eq!(spin(&mut log.attempt(0, 0), SECOND), count);
}

#[tokio::test(start_paused = true)]
async fn the_clock_of_a_task_that_only_waits_is_sent_before_it_waits() {
    let mut first = Log::new().attempt(0, 0);
    assert!(first.take_due_markers(Duration::ZERO).is_none());
    assert!(first.take_due_markers(Duration::MAX).is_some());
}

#[tokio::test(start_paused = true)]
async fn a_million_timers_in_a_second_take_little_history_and_are_replayed_exactly() {
    let mut log = Log::new();
    let start_all = |history: &mut EventHistory, from: Duration| {
        Vec::from_iter((0..1_000_000).map(|count| {
            let timer = history.start_timer(SECOND, from + Duration::from_micros(count)).unwrap();
            let deadline = history.next_deadline().unwrap();
            history.stop_timer(timer);
            deadline
        }))
    };
    let mut first = log.attempt(0, 0);
    let deadlines = start_all(&mut first, SECOND);
    assert!((0..).zip(&deadlines).all(|(at, &it)| it >= 2 * SECOND + Duration::from_micros(at)));
    log.record(&mut first);
    assert!(log.0.markers_len_bytes < 100_000, "{} bytes", log.0.markers_len_bytes);
    assert!(start_all(&mut log.attempt(9, 9), 9 * SECOND) == deadlines);
}

#[tokio::test(start_paused = true)]
async fn a_replay_that_asks_for_a_timer_of_another_length_has_diverged() {
    let mut log = Log::new();
    let mut first = log.attempt(0, 0);
    (0..2).for_each(|_| _ = first.start_timer(9 * SECOND, SECOND).unwrap());
    log.record(&mut first);
    assert_eq!(log.attempt(5, 5).start_timer(SECOND, 5 * SECOND), Err(Diverged));
    let mut second = log.attempt(5, 5);
    second.start_timer(9 * SECOND, 5 * SECOND).unwrap();
    assert_eq!(second.start_timer(SECOND, 5 * SECOND), Err(Diverged));
}

#[tokio::test(start_paused = true)]
async fn a_history_of_format_13_whose_timer_was_a_command_has_diverged() {
    let mut log = Log::new();
    log.command(&mut log.attempt(0, 0), *COMMAND);
    assert_eq!(log.attempt(0, 0).start_timer(SECOND, SECOND), Err(Diverged));
}
