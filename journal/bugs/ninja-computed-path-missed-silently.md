# A step silently misses a file whose path its script puts together

**Found** with a script that tests for `os.path.join("/etc", "x.conf")`, and prints a default without it. Under `kiln ninja` it printed the default, with no warning.

**Cause.** The sandbox reports only the first missing name of a path, and a step has its own `/tmp` and home folder. Tools look in `/etc` and `/home` in passing.
So a miss there counts only if the command, a script that it read or its error message spells out the path. A compiled tool's paths are not seen either.

**Test.** `a_missed_path_that_a_script_puts_together_is_named` in `crates/cli/tests/cluster/ninja/shown.rs` is expected to fail.

## Still open

All of it. The sandbox would have to report whole paths, and the client know which of them tools read in passing.
