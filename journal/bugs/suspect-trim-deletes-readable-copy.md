# Trimming deleted a good copy in favour of one that could not be read

**Found** independently, at bdb6977.

**How it showed.** With one node's reads failing, pinned files went from three readable copies to two.

**Cause.** A holder that could not read its copy wrote a new one, and told the trimmer that it was sound.

**Fix.** A holder says yes only if it has just read its copy from the disk, and [a healed copy is read back](store-unreadable-disk-never-replaced.md). Repair's new copies are read once too.

**Test.** `a_disk_that_cannot_read_back_what_it_heals_has_failed` in `crates/disk/src/tests.rs`, which failed without the fix. It shows that the rewrite is refused, and does not run the trimmer.
The script and its control now hold.
