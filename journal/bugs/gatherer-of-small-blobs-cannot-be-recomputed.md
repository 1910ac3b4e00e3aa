# A task that gathered many small blobs into a tree could no longer be computed again

**Found** independently. [An earlier fix](guest-small-blobs-count-in-full.md) caused it.

**How it showed.** The job failed with "it gave the same result, but wrote other bytes".

**Cause.** Joined blobs that did not fit in their handles went to the attempt's own packs, in the order in which its children ended.

**Fix.** They go to packs of their own, and are put back in their handles as they enter a tree, an argument or a result. One that is published is
copied to the attempt's packs ahead of the others, so a task that also publishes such blobs may still fail in this way.

**Test.** `a_task_that_gathers_many_small_blobs_is_computed_again` in `crates/cli/tests/cluster/borrowing.rs`. It fails on a build from before the fix. The script now holds.

**Later.** Published blobs are now put back in their handles too, which takes 4 MiB at most, so they are packed in the same order on every run. The test is
`a_task_that_gathers_and_publishes_many_small_blobs_is_computed_again`, in the same file. It was seen to fail with the fix switched off.
