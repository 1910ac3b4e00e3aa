# Any local user could drop files from others' uploads, with a `.kilnignore` in `/tmp`

**Found** independently, as a lead, and reproduced at caaf656.

**How it showed.** A folder below it was stored without the files that it named.

**Cause.** Every ignore file above a folder counted, whoever had made it.

**Fix.** In a folder above that is sticky and writable by all, it counts only if it belongs to this user, to that folder's owner, or to the owner of the next folder down.
Refusing the upload instead would let the stranger stop it. The test host does the same.

**Test.** `an_ignore_file_that_a_stranger_left_in_a_shared_folder_above_does_not_count` in `crates/cli/tests/cluster/local_disk.rs`. It failed without the fix. Its second half needs root.
