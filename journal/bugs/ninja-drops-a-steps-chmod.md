# `kiln ninja` dropped a step's `chmod`

Found by independent testing of `kiln ninja`. `chmod 700` of an existing folder was lost, as were the set-group-id and sticky bits. `install -m 644` over a file of mode 666 left 666, and under `umask 077`, `install -m 755` gave 700.

**Cause.** A result listed only three digits, only for new files and folders, and never 644 or 755. The client took silence to mean the old file's mode.

**Fix.** A result states all four digits of each mode that differs from what the umask gives or from what the command was shown. See [file-modes.md](../file-modes.md).

**Test.** `all_of_a_mode_that_a_step_sets_comes_back`, `an_old_output_keeps_its_mode_unless_its_step_sets_one`, `a_step_has_the_users_umask_and_a_compile_is_shared_all_the_same`.

**Cost.** A step that would open up an old output with an unusual mode runs twice.
