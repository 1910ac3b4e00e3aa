# A cancelled guest of 4 GiB missed its 2 s on a busy machine

**Found** by its own test, before bdb6977: see [the first fix](../same-verdict.md#freeing-four-gigabytes).

**How it showed.** At a load of 130 on 32 processors, it counted as stopped after 2.9 s.

**Cause.** It ran no more code, but kept its slot until the kernel had freed its memory, which takes a second of processor time.

**Fix.** A large guest that is stopped or crashes gives up its slot at once, and its memory and files are freed on a thread of their own, at the
node's priority. The cost is that its memory may still be held for a moment while the next guest starts. Its own thread must still get a turn, to
notice the stop.

**Test.** `a_task_that_fills_and_copies_four_gigabytes_at_a_time_stops_within_two_seconds` in `crates/cli/tests/cluster/modules.rs` failed as above
without the fix, though only under load. With it, at a load of 120, the guest had stopped by the time that the cancel returned. The test's 2 s no
longer cover the freeing, so it now also waits for the node's memory to fall. Several such guests at once were not measured.

The test now allows 10 s for the freeing, where it had come to allow 20.

**The guest's own turn** could still take over 2 s on a busy machine, as a script (`testing/known-bugs/fixed/k30-starved-guest-stops-late` at a632d0b4) showed.
[Smaller steps of priority](k34-deadlines-on-busy-machines.md) fixed that.
