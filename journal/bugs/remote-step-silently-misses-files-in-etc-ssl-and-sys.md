# A step silently missed files in `/etc/ssl` and `/sys`

**Found by** independent testing of accepting results.

**How it showed.** A script embedded an empty bundle of certificates.

**Cause.** Whole folders were exempt from the comparison. A step's record ends at the first name that is missing, so it could not say which file was meant.

**Fix.** The names of those folders are sent, so the record has the exact path. A named step has no exemption, and a compile only the paths that its tools read as they start.

**Test.** `a_step_that_misses_a_file_about_this_machine_runs_here`.
