# `timeout 600 kiln run` sometimes exited without cancelling its job

**Found** independently, at bdb6977.

**How it showed.** 9 of 140 commands on a busy machine said that the job may still run.

**Cause.** `timeout` sends its signal twice, and the second dropped the cancel before it had left.

**Fix.** A signal within 100 ms of another is dropped, and a later one takes effect only once the cancel has had a second. So a second
Ctrl-C can take that long.

**Test.** `two_signals_at_once_still_cancel_the_job` in `crates/cli/tests/cluster/local_disk.rs`. It was seen to fail without the fix. The
script and its control now hold.
