# A `cluster remove` that was interrupted near its end could never be finished

**Found** independently, at caaf656.

**How it showed.** Run again, it said that the cluster had no such node, and `add-node` said that the name was taken.

**Cause.** The folder is changed last, and every step before that needed the node in the roster.

**Fix.** A node that only the folder lists is not drained. It is still checked for replicas and data, revoked and forgotten, and then leaves the folder.

**Test.** `a_remove_that_ended_before_it_changed_the_folder_can_be_run_again` in `crates/cli/tests/cluster/belonging.rs`. It was seen to fail without the fix. The script and its control hold.
