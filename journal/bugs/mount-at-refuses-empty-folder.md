# `mount_at` refused an empty folder of a mounted tree

**Found** independently, at 17a8669.

**How it showed.** "something is there already", where `cargo test` had accepted it.

**Cause.** Any folder with a stored tree beneath it counted as used.

**Fix.** The folder is listed, and if nothing is left in it, it is treated like one that the task made. So a cached task depends on that listing.

**Test.** `a_running_task_can_mount_on_a_stored_folder_that_is_empty_or_has_been_emptied` in `crates/wasi/tests/files/mounts.rs` failed with the fix
switched off. The script holds, with its trigger and without.
