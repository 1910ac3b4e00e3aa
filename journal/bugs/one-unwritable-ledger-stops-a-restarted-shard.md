# One read-only log stops a shard of three that restarts

**Found** by independent testing of a farm's operations.

**How it showed.** The leader had logged one more entry than the others when all lost power, and its disk came back read-only. Nobody was elected.

**Cause.** That entry was the others' floor, and only a leader sent entries.

**Fix.** The replica [lends them](../sparing.md#a-log-that-cannot-be-written). Tests: `two_of_three_borrow_what_only_an_unwritable_log_has` and `a_commit_that_is_left_only_in_an_unwritable_log_is_kept`.

Three older tests used such a disk to keep two replicas below their floor. They now cut it off before it lends, and check the same.
