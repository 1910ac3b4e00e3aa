# An archive lost its members behind a variable

**Found by** independent testing of accepting results.

**How it showed.** `ZERO_AR_DATE=1 ar rcs` ran without the old archive. So did `env ar`, `sh -c 'ar ...'` and a compile with `>>`.

**Cause.** Only a command's first word was looked at.

**Fix.** Each `ar` that the line starts counts as adding, unless the line is seen to remove its archive first. So does `>>`.

**Test.** `an_old_output_is_added_to_however_the_command_is_spelt`.
