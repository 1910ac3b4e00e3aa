# On an overlay, a put during one long `write` made later puts store half-written bytes

**Found** independently, at bdb6977.

**How it showed.** Seconds after the writer had closed the file, a put still stored 100 MiB or more of its old bytes.

**Cause.** On an overlay `syncfs` stood in for a lease. It does not wait for a write that is under way, whose times were set as it began.

**Fix.** Files on an overlay are read every time. [Its cost is recorded with the rule](k6-index-trusted-without-proof.md).

**Test.** `files_on_an_overlay_are_read_every_time` in `crates/cli/tests/cluster/local_disk.rs`. It needs a mount namespace, and tests
nothing without one. It was seen to fail without the fix. The script and its control now hold.
