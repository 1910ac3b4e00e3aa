# A failed `kiln exec -o` left a file on another mount overwritten

**Found** independently. [A fix that never landed](exec-output-fails-across-mounts.md) caused it.

**How it showed.** The mount filled, and the old bytes of one file there were gone.

**Cause.** The old file was not kept on its own mount.

**Fix.** That fix was undone, so nothing is written across mounts.

**Test.** None of its own.
