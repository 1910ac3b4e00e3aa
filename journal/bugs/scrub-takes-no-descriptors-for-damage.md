# A node that had run out of file descriptors called its sound copies damaged

**Found** independently.

**How it showed.** The scrub met "Too many open files", and withdrew each copy that it checked.

**Cause.** A check opens the segment again, to read past the page cache, and any error counted as damage.

**Fix.** With no descriptor to be had, it checks that the path still names the file that it has open, evicts those pages, and reads that. Skipping the check would not do,
since a surplus copy is deleted on the strength of it.

**Test.** `a_scrub_that_can_open_no_file_still_tells_sound_copies_from_damaged_ones` in `crates/disk/src/tests.rs`. Seen to fail without the fix.
