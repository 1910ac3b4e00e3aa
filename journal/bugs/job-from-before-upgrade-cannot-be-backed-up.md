# A job from before an upgrade lost its logs, and failed every backup

**Found** by independent testing of backups, at f5ca8c1d.

**How it showed.** A job that format 12 had archived was pinned after the upgrade. Its commands' output was collected, each backup then failed, and a restore left the whole job out. The same cause made [an old failed command's output go after a day](failed-commands-output-goes-after-a-day.md).

**Cause.** The collector went by the lists that were stored in the job's segment, and a backup worked them out again by a later rule.

**Fix.** A segment records which rule made its lists, and [its leader mends it](../what-a-job-keeps.md) if that is not the present one. A restore also brings a job back without the parts that are missing.

**Test.** `the_jobs_of_format_13_keep_what_is_left_of_their_commands_output_and_can_be_backed_up` in `crates/cli/tests/cluster/upgrades.rs`, on a cluster that f5ca8c1d wrote.
