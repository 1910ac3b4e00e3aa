# Renames failed in and out of `/dev/shm`

**Found** by independent testing of commands.

**How it showed.** A step's rename out of `$TMPDIR`, or of an input folder under `/dev/shm`, failed with `EXDEV`. A write to a file with one name there and one elsewhere made one of them vanish.

**Cause.** `/dev/shm` is a second mount of a folder of the overlay, and the kernel neither renames nor links between mounts.

**Fix.** Process 1 keeps that folder open on the root's mount, and makes those renames and links through it.

**Test.** `renames_work_in_and_out_of_shared_memory` and `a_file_with_a_name_in_shared_memory_keeps_both_when_it_is_written`.

**Cost.** Process 1 resolves both paths of every rename. A command's own `link` between the two mounts still fails, as it does on Linux.
