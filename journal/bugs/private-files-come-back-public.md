# Private files came back readable by all

Found by independent testing of `kiln exec` and `kiln ninja`. A file of mode 600 that a native command moved or copied came back as 644, a folder of 700 as 755, and `tar` recorded 644. A step also took a file of mode 444 for one that it might write.

**Cause.** A tree stores only the executable bit, so every input was shown as 644 or 755.

**Fix.** Every command but a compile gets a table of the real modes, and the user's umask. See [file-modes.md](../file-modes.md).

**Test.** `a_command_leaves_the_modes_that_it_would_here`, `a_copy_has_the_permissions_of_its_source`.

**Cost.** Such a command is shared only between users with the same umask. It can no longer write a write-protected input without a `chmod`.
