# `kiln exec -o` refuses some harmless results for a linked file

**Found** by independent testing of [an earlier fix](removing-a-linked-file-is-taken-for-a-move.md), which caused it.

**How it shows.** `rm junk; mv a b; echo x >>b` is refused if `junk` has a hard link outside the mounts. So is `mv b a` with equal bytes, if `a` has one. Nothing is written.

**Cause.** A result does not say which input a file began as. [A later fix](exec-changes-a-file-outside-its-mounts.md) refuses more for that reason.

## Still open

No fix was built. The list of renamed inputs cannot settle it: links are not in it, and `mv a c; ln junk b; rm c junk; echo x >>b` can leave the same result.
The sandbox would have to report each file's origin, for which process 1 must follow `link` as well as `rename`.

**Test.** `testing/known-bugs/progress/exec-refuses-to-remove-a-linked-file`.
