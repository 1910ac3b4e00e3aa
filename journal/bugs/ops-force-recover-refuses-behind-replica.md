# `status` advised `force-recover`, which failed every time

**Found** independently, at bdb6977.

**How it showed.** The replica with the longest log answered its peers and then died. The command said that no replica was recovered.

**Cause.** It acted only on replicas that had no floor yet, and not on those that ran below one.

**Fix.** It now also lets such a replica lower its floor to what the others that answer have.

**Test.** `two_of_three_that_are_below_their_floor_wait_until_they_are_forced` in `crates/consensus/tests/group/stuck.rs`. It failed without
the fix. The script and its control now hold.
