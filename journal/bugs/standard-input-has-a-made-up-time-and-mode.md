# A file that was standard input had a made-up time and mode

**Found** by independent testing of commands.

**How it showed.** `stat -` said 755 and a date in the last century, which `gzip <file` would record.

**Cause.** It was shown like a mounted blob that no table knows.

**Fix.** The tables of times and modes have a row for it, under `PathKey::stdin`. Without a row it is not executable.

**Test.** `a_file_that_is_standard_input_has_its_own_time_and_mode`.
