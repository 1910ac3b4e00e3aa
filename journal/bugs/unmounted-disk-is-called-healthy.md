# A node whose failed disk was unmounted left quarantine, and wrote copies below the mount point

**Found** independently. [A fix](hung-disk-is-never-quarantined.md) caused it.

**How it showed.** Status was healthy within 10 s, and counted copies that a new disk then hid.

**Cause.** The trial write made the store's folder again, on whatever was there.

**Fix.** It makes the folder only on the device that the store was opened on.

**Test.** Its script, which is in `testing/known-bugs/fixed/` at a632d0b4, failed without the fix and now holds.

**Later.** A new segment could still be made below the mount point, and the cache could make the folder that the trial write then used. Now both a new segment and a trial fail on any other
device, so a node must be restarted to use a new disk. The cache may still write there, but holds no copies.
The test is `nothing_is_stored_below_the_mount_point_of_a_disk_that_has_gone` in `crates/disk/src/tests.rs`, which needs no root. It was seen to fail without this.
