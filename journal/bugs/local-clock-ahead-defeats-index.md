# One put while the client's clock was ahead made later puts use a file's old bytes

**Found** independently, at bdb6977.

**How it showed.** With the clock 20 minutes ahead, another user's mapped file was trusted for good.

**Cause.** Two rules compared the process's clock with a file's times: that the tick was over, and that 15 minutes had passed.

**Fix.** The second rule has gone: without a lease, a file is read every time. The first asks the kernel for the clock that stamps files,
and applies only to local files with fine times. [Its cost is recorded with the rule](k6-index-trusted-without-proof.md).

**Test.** `no_clock_makes_a_file_trusted_that_may_be_open_for_writing` in `crates/cli/tests/cluster/local_disk.rs`. It was seen to fail
without the fix. The script and its control now hold.
