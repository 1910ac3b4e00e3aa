# Failed tries to archive a finished job kept its user's quota full of garbage
**Found** independently.

**How it showed.** After one job left a record of 40 MB under a quota of 32 MiB, jobs that wrote 4 MiB failed with `over_quota` at random.

**Cause.** Each try wrote pack after pack until one was refused. Those counted in full until they were collected, by when another try had taken their place.

**Fix.** A try first asks shard 0 whether the whole segment fits, which costs one read for each segment of one user's, and waits for up to a second. Tries that fail for another reason, such as a missing third copy, count as repeats of each other.

**Test.** `a_record_that_does_not_fit_in_the_quota_takes_none_of_it` in `crates/cli/tests/cluster/quota_faults.rs`. It was seen to fail with the fix switched off. The script holds, and so does its control. No test covers the repeats.
