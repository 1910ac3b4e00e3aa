# A failure's report named the wrong task if two errors began alike

**Found** independently, at bdb6977.

**How it showed.** A parent ignored one child's failure and passed on another's. Both messages began with the same 200 characters, and the
report gave the first child's log and `rerun` command.

**Cause.** A task's view has only the start of its message, and that was all that was compared.

**Fix.** The view of a longer message also has its length, a hash and its end. The whole must be in the job's message or, if that has had
its middle cut out, both ends.

**Test.** `failures_that_start_alike_are_told_apart` in `crates/watch/src/failure.rs`. It was seen to fail with the fix switched off. The
script now holds, and so does its control.
