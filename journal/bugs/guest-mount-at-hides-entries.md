# `mount_at` accepted a folder that was in use, and entries of the tree vanished

**Found** independently, at bdb6977.

**How it showed.** Mounted at `/`, a tree lost its `tmp`. Mounted over a folder with entries, it lost those of the same names.

**Cause.** A running task's mount took the path of a command's nested mounts, where the folder's own names hide the tree's.

**Fix.** A running task may mount only where there is nothing, or an empty folder. At `/`, the tree's `tmp` takes the place of the empty scratch
folder. `store_folder("/")` now has what the task wrote in `/tmp`.

**Test.** `a_running_task_can_mount_only_where_nothing_is`, `a_tree_that_is_mounted_at_the_root_shows_its_own_tmp` and
`storing_the_root_stores_what_is_in_tmp` in `crates/wasi/tests/files/mounts.rs`. They failed without the fix. The script holds, with its trigger and
without.
