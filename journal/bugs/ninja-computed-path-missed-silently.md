# A step silently missed a file whose path its script put together

**Found** with a script that tests for `os.path.join("/etc", "x.conf")`, and prints a default without it. Under `kiln ninja` it printed the default, with no warning.

**Cause.** The sandbox reports only the first missing name of a path, and a step's `/tmp`, which was also its home, was not observed. Tools look in `/etc` in passing.
So a miss in any of those counted only if the command, a script that it read or its error message spelled out the path.

**Fix.** The default is turned round: a miss of anything that exists here counts, unless it is on a short list of what tools read in passing. A wrong guess now costs a local run and a warning, not an answer.
`/tmp` and a stand-in for the home folder are empty mounts, and so are observed. `TMPDIR` is the sandbox's `/dev/shm`, which keeps the random names of compilers' files out of results.
That also fixed two more: `--dir ~/x` did not make `~/x` visible by that name, and a file written to `~` was dropped.

**Not chosen.** The kernel asks a file system for one name at a time, so the sandbox cannot report whole paths. Showing an empty folder at each miss and running again would find them,
but every Python step would run three more times, and each user would have other mounts and so share nothing. A few fixed empty folders, such as `~/.local/lib`, give the depth that matters.

**Tests.** `a_missed_path_that_a_script_puts_together_is_named` and the two after it, in `crates/cli/tests/cluster/ninja/shown.rs`.

`/sys` and `/run` have stand-ins too. What remains is an assumption of the guarantees: no output depends on a place in the list in `shown/outside.rs`, unless something spells it out.

**Wrong guesses.** The first list lacked `/usr/etc`, where `ld` looks, and `/usr/share/doc`, where every `cmake -E` does. Each sent all such steps to the client.
After that, 35 common tools ran as steps, and only Git, GDB and Python's `mimetypes` were sent back, each for settings that it really reads.
