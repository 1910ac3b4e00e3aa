# `kiln exec --dir ../src` failed with a backtrace of the program

**Found** independently, at d3f51a3.

**How it showed.** The folder was uploaded, and the job failed with `misuse`.

**Cause.** The guest's path defaults to the one given, and a program's working folder is its root, which has nothing above it.

**Fix.** It is refused before anything is stored, with the advice to give `PATH::GUEST`. It cannot be made to work as under `wasmtime run`, since `-o
OUT` would have to write outside OUT. The script, which wants it to work, now proves nothing.

**Test.** `exec_refuses_a_mount_above_the_root_before_it_asks_a_cluster` in `crates/cli/tests/cluster/local_disk.rs`. It was seen to fail without the
fix.
