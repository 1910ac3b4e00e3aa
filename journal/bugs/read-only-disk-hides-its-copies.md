# A node that starts on a read-only disk serves none of its copies

**Found** by reading the code.

**How it showed.** With `EROFS` injected, the disk found no pack. Nothing was deleted, but what may be the last copies could not be read or repaired from.

**Cause.** The scan opened each segment for writing, and fsynced it.

**Fix.** On `EROFS` it opens the segment for reading, and marks the disk as failed. So the copies are served, and do not count.

**Test.** `a_read_only_disk_serves_its_copies_though_they_do_not_count`.
