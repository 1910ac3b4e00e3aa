# A task that held many small blobs failed with `over_quota` for a log of 6 KB

**Found** independently. [An earlier fix](guest-small-blobs-count-in-full.md) caused it.

**How it showed.** Its user stored nothing, under a quota of 2 MB.

**Cause.** The log shared a pack with megabytes of spilled blobs that nobody needed, and was refused with them.

**Fix.** [Spilled blobs have packs of their own](gatherer-of-small-blobs-cannot-be-recomputed.md). Those that the quota admits still count against it
until they are collected.

**Test.** `small_blobs_that_nothing_needs_do_not_keep_a_log_from_being_stored` in `crates/cli/tests/cluster/guests.rs`. It fails on a build from before the fix. The script now holds.
