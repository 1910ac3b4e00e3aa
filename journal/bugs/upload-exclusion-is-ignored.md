# An exclusion of `--upload` was ignored

**Found by** independent testing of `kiln ninja`.

**How it showed.** `--upload '!key.h'` did not hold back a tracked file, and any `--upload` replaced an exclusion in `KILN_NINJA_UPLOAD`.

**Cause.** An exclusion only undid other globs, and an option replaces its variable.

**Fix.** An excluded file that no step makes is private. The variable's exclusion is added after the options.

**Cost.** None.

**Test.** `an_exclusion_holds_for_a_tracked_file_and_beside_another_option`.
