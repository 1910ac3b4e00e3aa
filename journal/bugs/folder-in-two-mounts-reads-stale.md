# A folder in two mounts gave stale bytes

Found by independent testing of `kiln exec`. With `--dir project::/project --dir project/gen::/gen`, a program wrote `/gen/version`, read the old bytes at `/project/gen/version`, and succeeded.

**Cause.** Each mount is stored by itself.

**Fix.** If mounts overlap, the result lists what the program looked at. The client refuses one that changed by one path what it used by the other, and says which. See [overlay-and-linux.md](../overlay-and-linux.md).

**Test.** `a_result_is_refused_only_if_it_changed_by_one_mount_what_it_used_by_another`.

**Cost.** Such a program fails although it would work here, even if it read before it wrote.
