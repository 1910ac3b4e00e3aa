# A signal while `kiln run` moved its outputs into place deleted the old ones and the new ones

**Found** independently, at bdb6977.

**How it showed.** SIGTERM at the first change left at most 33 of 2,000 old files, and no new one.

**Cause.** The signal dropped the staging folder while another thread went on moving files out of it.

**Fix.** A write has two phases, and a signal stops only the first, the download. The moves are finished, and the command then succeeds. A
library caller that drops the future waits for them too.

**Test.** `a_run_that_is_dropped_finishes_the_moves_that_it_has_begun` in `crates/store/tests/store/local_disk.rs`. It was seen to fail
without the fix. The script and its control now hold.

SIGKILL and a power loss were closed later, by [stand-ins](../stand-ins.md).
