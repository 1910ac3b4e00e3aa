# A put stored a mix of two states of a file that was being written through a mapping

**Found** independently, in the fixes that followed bdb6977, which has it too.

**How it showed.** A file's head and tail went (1, 1), (2, 1), (2, 2), and the put stored (1, 2).

**Cause.** A put read a file again only if its times had moved, and a write to a page that is already dirty does not move them.

**Fix.** Unless a file's stamp has been proved, which includes that nobody had it open for writing, it is read a second time and the checksums are
compared. Files that the kernel makes up, as in `/proc`, are left out. So files on overlays and network file systems, other users' files and brand-new
ones are now read twice, the second time usually from memory. That was not timed. A writer that changes bytes and changes them back during both reads
cannot be noticed.

**Test.** `a_put_starts_again_if_a_file_is_overwritten_through_a_mapping_as_it_is_read` in `crates/store/tests/store/local_disk.rs`. It was seen to
fail without the fix. The script and its control now hold.
