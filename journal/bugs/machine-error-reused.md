# A machine's error could become part of a reused result

**Found** by reading, at bdb6977.

**How it showed.** It was not seen in a run.

**Cause.** Any error of Wasmtime's own after a guest had started became `Misuse`, which does not taint. A cached parent that caught it would
be reused.

**Fix.** Such an error taints the attempt. A parent that catches a real bad pointer in its child is therefore not reused either.

**Test.** `an_error_of_wasmtimes_own_may_be_the_machines_and_so_taints` in `crates/sandbox/tests/sandbox/hostile.rs`. It was seen to fail
with the fix switched off.
