# `kiln exec -o` cannot write into a subfolder that is a mount

**Found** independently, at 17a8669.

**How it showed.** It fails with "Invalid cross-device link", and writes nothing.

**Cause.** Everything is staged at the top of the folder, and is only renamed.

**Fix.** Each other mount that is written to gets a staging folder of its own, which lasts until every move is done. What is staged is copied there,
and what it replaces is kept there. A first try removed that folder after each move, and so could not put a file back when the mount filled. Files for
another mount are written twice.

**Test.** `exec_writes_into_a_subfolder_that_is_a_mount` and `exec_puts_back_what_it_replaced_on_a_mount_that_fills` in
`crates/cli/tests/cluster/local_disk.rs`. Both fail with the fix switched off. The script and its control now hold.
