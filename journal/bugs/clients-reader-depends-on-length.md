# A cached task that read a header with `blob.reader()` ran again whenever the blob grew

**Found** independently, at bdb6977.

**How it showed.** A task that read 4 bytes of 2 MB ran again after one byte was appended.

**Cause.** The reader began by asking for the blob's length.

**Fix.** A reader whose range has no end learns the length only by reading up to it, or seeking from it. So it no longer prefetches all of a blob of
128 KiB to 1 MiB at its first read, but at its second. That was not measured.

**Test.** `a_reader_that_stops_early_does_not_depend_on_the_blobs_length` in `crates/cli/tests/cluster/guests.rs` failed with the fix switched off.
The script holds, with its trigger and without.
