# `chmod` or `touch` parted a file from a hard link outside the mounts

**Found** by independent testing of commands.

**How it showed.** After `kiln exec -o`, the other name kept its old mode or time, and no longer followed edits.

**Cause.** A file with several names was always replaced, in case its links had changed. The refusal covered only changed bytes. Opening it for writing, linking it, or removing another of its names parted it too.

**Fix.** If the result says that it is still the input, it stays, and its mode and time are set in place. A new name is linked to it (`files/write/merge/identity.rs`).

**Test.** `a_name_outside_the_mounts_follows_a_change_of_mode_or_time`.

**Cost.** A result does not say which input a file was, so moving an input over a linked file is refused, even if their bytes are equal.

## Still open

300 random scripts of three commands were run locally and with `-o`, on files with outside links and attributes. They found three faults in these fixes, which were mended, and an older one.
A write to a linked file is lost if the program then removes that name: `a_write_reaches_a_name_outside_though_its_own_is_removed`. The overlay keeps no trace of the write, and to refuse every removal would refuse `rm -r venv`.

No fix in the client is possible: `printf new >a; rm a` and `rm a` give the same result. The sandbox must list the files that were written and then removed, and its version must rise so that older results are not reused.
That changes what nodes store, so it was not built. One untried way to learn of the write: an overlay lists a file's attributes as it copies it up, and the view would hear of each if it answered `EOPNOTSUPP` in place of `ENOSYS`.
