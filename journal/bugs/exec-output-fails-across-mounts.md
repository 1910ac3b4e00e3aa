# `kiln exec -o` cannot write into a subfolder that is a mount

**Found** independently, at 17a8669.

**How it showed.** It fails with "Invalid cross-device link", and writes nothing.

**Cause.** Everything is staged at the top of the folder, and is only renamed.

**Fix.** None. Copying each entry to a staging folder on the other mount worked, but was undone: if that mount filled, a file that had been replaced
there could not be put back. Those staging folders would have to last until every move is done.

**Still open.** [Its script](../../testing/known-bugs/other/exec-output-fails-across-mounts) shows it.
