# A restart undid the cancel of a parent that had polled for its child

**Found** by independent testing of [transcripts](../transcripts.md).

**How it showed.** A parent polled a step and a clock for 25 s, cancelled the step, and started a fallback. Its node restarted. The step ran again and published.

**Cause.** Each turn of the loop added a reading to the transcript, which was soon full. Cancels past that point are renewed. Over 65,000 timers in a row did the same.

**Fix.** After 65,536 readings, the clocks of a parent that spins move in ticks. Readings within a tick take no room.
Slowing its polls instead would also have slowed parents that poll between real work.

**Test.** `a_parent_that_polls_a_child_two_million_times_repeats_that_and_its_cancel`.

**Cost.** Such a parent's clocks can be up to a tick behind: 1 ms at first, and 50 ms after 200 s of spinning.

**Left.** A reading after a sleep is exact, so a long loop of short sleeps still fills the transcript. A fix for all such cases may be to let the cancel stand,
and hide the child's end from the next attempt until that cancels it too or waits for nothing else. That has not been tried.
