# A file called `-` was replaced by standard input

**Found** independently, at 17a8669.

**How it showed.** `kiln run` checked that the file was there, and the task got an empty blob.

**Cause.** The function that uploads a path took `-` for standard input, for every caller.

**Fix.** Only `kiln put` does. That also mends `kiln exec --dir`.

**Test.** `a_file_called_dash_is_a_file` in `crates/cli/tests/cluster/values.rs`, which fails without the fix. The script holds, with its
trigger and without.
