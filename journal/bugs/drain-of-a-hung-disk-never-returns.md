# `cluster drain` never returned for a node whose disk hung, once one of its packs had been collected

**Found** independently, at 17a8669.

**How it showed.** All its data had been moved, but the drain said "waiting for the last packs to be reported".

**Cause.** It waited for copies that were only waiting to be erased.

**Fix.** It leaves those out.

**Test.** `a_drain_does_not_wait_for_a_collected_copy_that_a_hung_disk_cannot_erase` in `crates/store/tests/store/hostile.rs`. It was seen to fail
without the fix. The script and its control now hold.
