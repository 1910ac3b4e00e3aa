# `kiln exec -o` could not write into a subfolder that is a mount

**Found** independently, at 17a8669.

**How it showed.** It failed with "Invalid cross-device link", and wrote nothing.

**Cause.** Everything is staged at the top of the folder, and was only renamed.

**Fix.** What is bound for another mount is first copied to a staging folder there. Such a move cannot be undone if a later one fails, and the error
then says so.

**Test.** `exec_writes_into_a_subfolder_that_is_a_mount` in `crates/cli/tests/cluster/local_disk.rs`, where the machine allows a mount namespace. It
was seen to fail without the fix. The script and its control now hold.
