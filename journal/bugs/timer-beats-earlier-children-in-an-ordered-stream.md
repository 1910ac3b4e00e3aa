# A timer beat earlier children that were read from an ordered stream

**Found** by independent testing of timers.

**How it showed.** A busy parent looped on `select(&mut deadline, results.next())` over a `FuturesOrdered` of eight children. All had ended 4 s before the deadline, which beat five of them.

**Cause.** The stream gives out results that it took earlier, so Kiln sees no winner. It took the timer's third poll in a row for [a loop that never waits](../races-in-a-guest.md#polls-that-do-not-wait), and let the timer through.

| Option | Why not, or why |
|---|---|
| Let a future through only when the task waits, and count nothing | Never wrong, but `while poll!(&mut timer).is_pending() { work() }` would not end once any child had. That worked in the last release. |
| Wait for 65,536 polls, as through a combinator | A larger guess. With 10 ms of work in each pass, that loop ends 11 minutes late. |
| Ask the stream, through the waker that it gave | A finished future's waker does nothing, whether or not the stream still has its result. |
| **Count the ends that combinators have taken, and let each win one race unseen** | Built. It is a bound on what a stream of results can do, however long the stream is. |

**Cost.** A loop of `poll!` takes one more pass for each such end. Those passes are then written off, so they are paid once in a task. `now_or_never` pays nothing.

**No fix is possible** for a stream that makes many items of one result, as `flat_map` does. Kiln then sees a timer polled again and again while an earlier end is unseen, with no other call between. The loop of `poll!` beside an unjoined child makes
exactly those calls. The first needs the timer held back for any number of polls, and the second needs it let through.

**Tests.** `children_that_were_in_time_beat_a_timer_though_an_ordered_stream_keeps_them` and `the_ends_that_streams_have_taken_delay_only_one_loop_that_polls_a_timer`. `children_that_were_in_time_beat_a_timer_though_each_gives_a_stream_many_items` is expected to fail.
