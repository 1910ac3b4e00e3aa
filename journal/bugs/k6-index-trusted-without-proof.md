# The index of files gave old bytes on a slow network file system, and after a mapped write that was not written back

**Found** by reading, at bdb6977.

**How it showed.** It was only read. Five other ways in were shown, and have entries of their own.

**Cause.** A stamp was trusted unless its file system was known to be bad. Where no lease could be had, a sync or an age of 15 minutes was
taken as proof that nobody was writing.

**Fix.** A stamp is kept only with proof (`files/local/stamp.rs`), taken from the open file before it is read: ext4, XFS, Btrfs or
F2FS; the same mount and boot; a read lease; and a tick that is over by the kernel's clock. The file is looked at again afterwards.
Everything else is read by each put, and each run hashes such outputs again: all on overlays, tmpfs, ZFS, FUSE and network file systems,
other users' files, and files with whole-second times. So is everything once after a reboot, or in a new container. That was not measured
again, but it is the cost of having no index: 4.3 s against 1.1 s for 500,000 small files (docs/performance.md), and over a minute for 40
GB. Only changed chunks are sent, as before. The index is now at version 3.

**Test.** `no_clock_makes_a_file_trusted_that_may_be_open_for_writing` and `files_on_an_overlay_are_read_every_time` in
`crates/cli/tests/cluster/local_disk.rs`. Both were seen to fail without the fix. No network file system was tried.
