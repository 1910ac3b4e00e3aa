# After a reproducible image was swapped for its next version, puts used the old one's bytes

**Found** independently, at bdb6977.

**How it showed.** Both images had the same device, inodes and times, and the second got the handle of the first.

**Cause.** Every unknown file system was trusted to keep a status change time, and a device number to name one file system.

**Fix.** Only four file systems are trusted, and a stamp holds the mount's unique id and is void after a reboot. Before Linux 6.8, which has
no such id, read-only mounts and loop devices are not trusted; that branch was not run. [Its cost is recorded with the
rule](k6-index-trusted-without-proof.md).

**Test.** `files_are_read_again_once_their_file_system_has_been_mounted_again` in `crates/cli/tests/cluster/local_disk.rs`. It needs a mount
namespace, and tests nothing without one. It was seen to fail without the fix. The script and its control now hold.
