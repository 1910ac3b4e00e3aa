# `kiln exec --dir tools/../game` overwrote a file that `.kilnignore` hid, and made a private file readable by all

**Found** independently. It was there at d3f51a3, and [the first fix](exec-overwrites-ignored-file.md) left it.

**How it showed.** With `-o .`, a hidden log lost its old lines. With `-o out`, a changed file of mode 600 was written as 644.

**Cause.** `ExecArgs::originals` dropped each `..`, and so took the mount to be at `tools/game`. No output was then matched to its original.

**Fix.** One function, `from_root`, says where a guest's path leads, for the check of a mount and for its original.

**Test.** `exec_knows_a_hidden_file_in_a_mount_whose_path_goes_up_and_down` in `crates/cli/tests/cluster/local_disk.rs`. It was seen to fail without the fix. The script and its control now hold.
