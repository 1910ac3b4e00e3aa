# Another user's use of memory made a task that fitted its quota fail with over_quota

**Found** independently, at 9d1264d. It is older than that.

**How it showed.** A task wrote 40 MiB of its user's 64, and was evicted twice for another user's tasks. It wrote the same bytes again, and failed.

**Cause.** What an evicted attempt wrote is forgiven only if it was crowded out by other users, and a node said so only of parents that are costly to restart.

**Fix.** A node says so of any attempt whose user alone is within the node's memory. A parent's first wasted restart still counts either way, since that is what makes
nodes spare it. Each eviction now costs a pass over the node's attempts, which was not measured.

**Test.** `a_leaf_is_crowded_out_only_if_its_user_is_within_the_nodes_memory` in `crates/worker/src/state/tests.rs`. Seen to fail without the fix.
The script no longer shows the failure, but proves nothing: the task now waits for its lost attempts' writes to be collected, as after a fault, and had not ended
within the script's 60 s. Meanwhile `kiln why` wrongly says that it waits for a timer.

**Later.** Repeats were forgiven only up to half of the quota, however empty the disks were. Beyond that they now go in a pool, which is a quarter of the room, and of which each user may have half of what the others leave.
A write still waits once that is used up, and `kiln why` then gives the reason `quota`, which no test checks. The test is `a_small_quota_has_room_for_many_repeats_while_the_disks_are_empty` in `crates/catalog/src/accounts.rs`.
It was seen to fail with the fix switched off. The script holds, after four evictions, and so does its control.
It was run again on a later release build, with the same result.
