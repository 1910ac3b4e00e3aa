# After a folder above a mount was renamed, writes to the old path overwrote the renamed files

**Found** independently, at bdb6977.

**How it showed.** A program renamed `build` to `backup`, wrote `build/gen/a.txt`, and so changed `backup/gen/a.txt`.

**Cause.** The C library sends every path with a preopened folder's prefix to that folder's descriptor, wherever it has gone.

**Fix.** A preopened folder, and each above it, cannot be renamed, replaced or removed: the program gets `EBUSY`, as it did for the mount itself. Such
a program works only with a single mount.

**Test.** `no_folder_above_a_mount_can_be_moved_or_replaced` in `crates/wasi/tests/files/mounts.rs`. It failed without the fix. The script holds, with
its trigger and without.
