# `kiln get -o /dev/stdout > FILE` succeeded, left FILE empty, and replaced the symlink

**Found** independently, at bdb6977.

**How it showed.** The symlink became a plain file that held the object.

**Cause.** The check followed the symlink, and the rename did not.

**Fix.** A symlink at the target is refused, before the download and again before the rename. It is not followed, since an earlier download
may have made it.

**Test.** `a_get_neither_replaces_nor_follows_a_symlink` in `crates/cli/tests/cluster/local_disk.rs`. It was seen to fail without the fix.
The script and its control now hold.
