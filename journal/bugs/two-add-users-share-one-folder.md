# Two `add-user` at once with one output folder both succeeded, so one user was handed the other's credential

**Found** independently, after `add-user` had stopped taking the cluster folder's lock.

**How it showed.** Both commands exited with 0, and the folder had the credential of whichever wrote last.

**Cause.** That lock had also kept the check of the output folder and the writes to it together.

**Fix.** `add-user` locks the output folder, and checks it under the lock. One that fails may leave that folder behind, empty.

**Test.** `of_users_that_are_added_to_one_folder_at_once_only_one_succeeds` in `crates/cli/tests/cluster/strangers/joining.rs`. It was seen to fail without the fix. The script and its control now hold.
