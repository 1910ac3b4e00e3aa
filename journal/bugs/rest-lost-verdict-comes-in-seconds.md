# A job failed for lost data in seconds if its holders came up without their disks for a moment
**Found** independently. Its script showed it at 17a8669.

**How it showed.** The three holders of a pinned file ran with empty folders for 25 s, and its reader had failed by the time that they were back.

**Cause.** An attempt waited for `store.patience_ms` only for holders that did not answer. If all said that they lacked the data, it ended at once.

**Fix.** Such an attempt now tries again until six fifths of that time have passed. The first still ends at once, since the next looks for other copies of its arguments, so the six take six minutes. That holds for reads, results, spawns and modules. A task whose data is really gone now takes six minutes to fail.

**Test.** `a_task_waits_six_times_the_stores_patience_for_data_that_its_holders_say_they_lack` in `crates/cli/tests/cluster/quota_faults.rs`. It was seen to fail with the fix switched off. The script now holds, and so does its control. `an_upload_outlives_the_loss_of_every_disk_one_at_a_time_but_not_all_at_once` relied on the quick verdict, and now sets a shorter patience.

**Later.** If the data was a result of the same job, and came out differently when it was computed again, its readers still failed in seconds. They now wait
as long as for any other. `a_lost_result_that_comes_out_differently_fails_whoever_needs_it_and_says_so` in `crates/cli/tests/cluster/borrowing.rs` now checks that. Seen to fail with the fix switched off. It and
the test for published names set a shorter patience.

**Later still.** Such a result no longer fails its readers at all: [an ancestor starts afresh](../fresh-starts.md), and that test has been replaced.
