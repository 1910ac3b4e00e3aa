# With one mount inside another, `kiln exec -o .` overwrote a file that `.kilnignore` hid

**Found** independently, as a lead, and reproduced at caaf656.

**How it showed.** `--dir at --dir other::at/sub -o .` replaced `at/sub/build.log`, which `--dir at` alone refuses to do.

**Cause.** [The check](exec-overwrites-ignored-file.md) looked only in the innermost mount around the path.

**Fix.** It looks in the innermost mount that has the file which would be replaced.

**Test.** `exec_knows_a_hidden_file_below_a_nested_mount` in `crates/cli/tests/cluster/local_disk.rs`. It failed without the fix.
