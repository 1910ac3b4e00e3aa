# On an overlay over a tmpfs, `kiln run` sent a mapped file's old bytes, and left a changed output as it was

**Found** independently, at bdb6977.

**How it showed.** An edit through a mapping, while no command ran, was never noticed.

**Cause.** A tmpfs does not change the times for such a write, and an overlay hides what is below it. A file that was mounted by itself was
judged by its folder's file system.

**Fix.** Files on an overlay are read every time, and so is a file whose device is not its folder's. [Its cost is recorded with the
rule](k6-index-trusted-without-proof.md).

**Test.** `files_on_an_overlay_are_read_every_time` in `crates/cli/tests/cluster/local_disk.rs`. It needs a mount namespace, and tests
nothing without one. It was seen to fail without the fix. The script and its control now hold.
