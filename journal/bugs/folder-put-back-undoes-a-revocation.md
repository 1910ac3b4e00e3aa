# A restore let a revoked user in, from a folder that was unmarked or had been copied back

**Found** by independent testing of restores. The folder was a copy of one of format 13, or was put back with `cp -a copy/. farm`.

**Cause.** A folder with no mark was taken for the original, and writing over a file changes neither its inode nor its time of birth.

**Fix.** Credentials are kept only if `name-changes.seal` has the record's time of last change, which no copy can set. Each append renews a seal that was good, under a lock. `kiln cluster up` still goes by the mark, so that an upgraded local cluster recovers by itself.
A `chmod`, `chown` or hard link of the record, or a crash during an append, breaks the seal too. The next restore then ends every person's credential, unless it has `--keep-credentials`.

**Test.** `a_record_that_is_unmarked_or_was_written_over_is_not_whole_and_nor_is_its_heir`.

**Still open.** A snapshot of the whole file system that is rolled back takes the times with it, so nothing in the folder can show that.
