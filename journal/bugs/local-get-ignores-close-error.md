# On a full network share, `kiln get` and `kiln run` exited 0 and left cut-off files

**Found** independently, at bdb6977.

**How it showed.** On sshfs, 49 of 100 files were wrong.

**Cause.** Each file was dropped, which discards the error of `close`, and was later fsynced through a new descriptor. Past 256 files only
`syncfs` was called, which a FUSE server never sees.

**Fix.** Each file is fsynced through the descriptor that wrote it, and its `close` is checked. `syncfs` stands in for the fsyncs after the
first 256 only on ext4, XFS, Btrfs, F2FS and overlays. If the fsync after the rename fails, the old file is put back. A large download costs
256 more fsyncs there, and one for each file and folder elsewhere. That was not measured.

**Test.** `a_get_fails_if_a_file_cannot_be_closed` in `crates/store/tests/store/local_disk.rs`. It was seen to fail without the fix. The
script and its control now hold.
