# With little patience, one slow sync failed a sound disk

**Found** by `only_the_first_read_waits_for_the_holders_of_a_copy_that_another_stands_in_for`, which failed once in three runs of the whole suite with "its disk has failed, or hangs".

**Cause,** by reading. A commit counted as hung after a quarter of `store.patience_ms`, which is 375 ms in that test. A disk that 32 tests share can take that long.

**Fix.** A commit has at least 2 s. The default of 15 s is as it was, and no test changed. No test forces a sync of between those lengths.
