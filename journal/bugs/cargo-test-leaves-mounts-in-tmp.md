# `cargo test` left copies of mounted trees in the temporary folder

**Found** independently, at caaf656.

**How it showed.** Five runs left five folders, with 4,998 files.

**Cause.** A task's thread announced its outcome and then deleted its mounts, and the process ended meanwhile.

**Fix.** It deletes them first. A task that is still running when its test ends can still leave its own.

**Test.** `a_tasks_mounts_are_gone_from_the_disk_once_it_has_been_joined` in `testing/guests/files/src/lib.rs`. The script holds, and so does its control.
