# An attempt could take the acknowledgement of its predecessor's cancel for its own

**Found** by reading, at bdb6977.

**How it showed.** It was not seen in a run. The guest's `cancel` would have returned while the child could still start.

**Cause.** A fenced attempt's cancel does nothing, but is acknowledged, and the acknowledgement named only the child.

**Fix.** It names the attempt too.

**Test.** `an_attempt_does_not_take_the_acknowledgement_of_its_predecessors_cancel` in `crates/worker/src/state/tests.rs`. It was seen to
fail with the fix switched off.
