# A restore let a revoked user in, from a folder that was unmarked or had been copied back

**Found** by independent testing of restores. The folder was a copy of one of format 13, or was put back with `cp -a copy/. farm`.

**Cause.** A folder with no mark was taken for the original, and writing over a file changes neither its inode nor its time of birth.

**Fix.** Credentials are kept only if `name-changes.seal` has the record's time of last change, which no copy can set. Each append renews a seal that was good, under a lock. `kiln cluster up` still goes by the mark, so that an upgraded local cluster recovers by itself.
A `chmod`, `chown` or hard link of the record, or a crash during an append, breaks the seal too. The next restore then ends every person's credential, unless it has `--keep-credentials`.

**That fix was not enough.** A snapshot of the whole file system that is rolled back takes the times with it, so nothing in the folder can show that.
The mark and the seal are gone, and [every such recovery now ends the credentials](../revoked-stays-revoked.md#the-folder-proves-nothing).

**Test.** `a_restore_from_an_old_copy_of_the_folder_ends_every_credential`.
