# A folder that was swapped during one put, and swapped back, made every later put store the wrong bytes

**Found** independently, at bdb6977.

**How it showed.** `VERSION` was `1.0.0` on the disk, and each put stored `2.0.0`.

**Cause.** The stamp came from the scan, and the bytes from opening the path again later. One file's handle was saved under another's stamp.

**Fix.** A handle is saved only if the open file has that stamp before and after it is read, in a put and when a run compares outputs. A put
starts again if a folder is not the one that it scanned. It does so too if a file changed as it was read and no longer begins with those
bytes, and fails on the third try. That costs a CRC of all that is read, which was not measured.

**Test.** `a_folder_that_is_swapped_during_a_put_and_swapped_back_does_not_poison_the_index` in `crates/store/tests/store/local_disk.rs`. It
was seen to fail without the fix. The script and its control now hold.
