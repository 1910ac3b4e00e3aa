# A retry that restarted fired its timeout early

**Found** by independent testing of restarts.

**How it showed.** A parent's first try took 40 s and failed. The retry's node was killed, and the next attempt's clock jumped 40 s ahead.

**Cause.** A retry starts the clock afresh, but keeps the steps before its first reading. Those can say what time the first try had reached, and the next attempt moved its clock on to that.

**Fix.** Such a time moves the clock only if a reading comes before it. That mends stored transcripts too.

**Test.** `a_retry_that_restarts_counts_none_of_the_first_trys_time`.

**Cost.** None is known.
