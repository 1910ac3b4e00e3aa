# Deleted files still counted against a program's memory

**Found** independently, at bdb6977.

**How it showed.** Under 256 MiB, a program could not allocate 150 MiB after it had deleted a file of that size. Under 64 MiB, it could not make and
delete 100,000 files in a mount.

**Cause.** The file system never told the host of what it freed. A deleted name in a mount left a marker even if the tree lacked it, and each failed
lookup kept a row.

**Fix.** Each call gives back what it has freed, to the task and to the node. A name that the tree lacks leaves no marker. Only 32,768 failed lookups
are remembered, which is about 7 MB. The cost is that a cached task depends on the whole of each tree that it searches in vain after that.

**Test.** `a_deleted_file_is_given_back_at_once_even_in_a_mount` in `crates/wasi/tests/files/limits.rs`, and
`deleted_files_count_for_neither_the_task_nor_its_node` in `crates/sandbox/tests/sandbox/wasi.rs`. Both failed with the fix switched off. The script
holds, with its trigger and without.
