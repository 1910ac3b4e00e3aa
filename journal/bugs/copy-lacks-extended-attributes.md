# A native command's copy of a file lacks its extended attributes

**Found** by independent testing of commands. **This is still open, and no fix has been built.**

**How it shows.** `cp -a a b` under `kiln exec -o .` succeeds, and `b` has none of the `user.*` attributes of `a`. Nothing is lost, since a file with attributes is never replaced or removed.

**Cause.** A tree stores no attributes, so the sandbox shows its inputs as a file system without them.

**Options.** The client could copy the attributes to a file that has its source's time, but `cp -p` keeps the time and must not get them. [Guesses of that kind](../exec-is-a-download.md) caused seven bugs before.
An exact fix needs a table of attributes in both directions, as there is for modes, and a view that answers `getxattr`.

**Test,** expected to fail: `a_copy_that_keeps_all_of_a_file_keeps_its_extended_attributes`.
