# `kiln logs` printed only the start of a running task's log, and exited 0

**Found** independently, at d3f51a3.

**How it showed.** One call after another gave 42,067, 16,968 and 2,873 lines of the same attempt.

**Cause.** A node answered with no bytes while the guest was adding a line, and the client took that for the log's end.

**Fix.** The node waits for the line, on a thread other than its control thread. By reading, a live attempt whose node did not answer was passed over
too: the command now asks again, and fails if that goes on.

**Test.** `a_log_that_is_being_written_is_not_taken_to_have_ended` in `crates/node/src/attempt/logs.rs`. It was seen to fail without the fix. The
script and its control now hold.
The script had to be given 120 s in place of 30: whole logs take longer to read, and it had too few calls to compare.
