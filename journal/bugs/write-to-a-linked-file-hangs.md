# A write to a linked file could hang its command

Found by independent testing of native commands. One process wrote a mounted file, and another waited to see that by its other name, until the limit on time.

**Cause.** Kiln learned that the overlay had parted the names only from the changes of a run that had ended by itself.

**Fix.** The owner watches the upper layer while the command runs, and looks again if it exceeds a limit. See [overlay-and-linux.md](../overlay-and-linux.md).

**Test.** `a_command_that_waits_to_see_its_write_by_another_name_ends`.

**Cost.** Up to 256 lookups in memory, ten times a second, for a command that has found linked files.
