# A clean restart of one replica failed a running job, if another replica's disk was small

**Found** independently, at 59c2720.

**How it showed.** A job with 80 MB of arguments failed with `too_much_live_work` within 2 s of the restart. The third replica had 400 MB.

**Cause.** The leader took the majority's room from those that answered, which was then the smallest disk's. The ledger at once ended the largest job.

**Fix.** The room stays as it was until all voters have answered, or one has been silent for a minute. And a job [keeps the limit that it was accepted with](others-work-fails-a-large-job.md).

**Test.** `a_leader_goes_by_a_small_disk_only_once_a_larger_has_been_away_for_long` in `crates/consensus/tests/group/growing.rs`. Seen to fail with the fix switched off. The script holds; its control was not run.
