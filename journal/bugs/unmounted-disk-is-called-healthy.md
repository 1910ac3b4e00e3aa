# A node whose failed disk was unmounted left quarantine, and wrote copies below the mount point

**Found** independently. [A fix](hung-disk-is-never-quarantined.md) caused it.

**How it showed.** Status was healthy within 10 s, and counted copies that a new disk then hid.

**Cause.** The trial write made the store's folder again, on whatever was there.

**Fix.** It makes the folder only on the device that the store was opened on.

**Test.** Its script, which is in `testing/known-bugs/fixed/`, failed without the fix and now holds. There is no test in Rust.
