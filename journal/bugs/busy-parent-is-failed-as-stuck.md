# A retried parent that was busy for 10 s had its job failed as stuck

**Found** by independent testing of [lookalikes](../lookalikes.md), which caused it.

**How it showed.** A user cancelled a step. The parent's retry made a new call of that entrypoint, and waited 13 s for a timer before it would have repeated the cancelled call.

**Cause.** The ledger took a job that had not changed for 10 s to be stuck.

**Fix.** The leader asks the parent's node, with the `Peek` that `kiln why` uses. The parent is stuck only if nothing but another task's end can wake it.

**Test.** `a_parent_that_has_yet_to_repeat_a_cancelled_call_fails_only_if_nothing_can_wake_it`.

**Cost.** A parent that waits for the held call with a long timeout fails after 10 minutes, not 10 s.
