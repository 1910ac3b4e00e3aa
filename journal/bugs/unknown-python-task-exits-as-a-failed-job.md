# An unknown Python task exited as a failed job

**Found** by independent testing of Python's command line.

**How it showed.** `kiln run pipeline.py relase` exited with 1 and the code `error`, as did `1.5` for an `int`. CI is promised 2.

**Cause.** The job that reads a script raised an exception, which the command passed on. The command line did not know Python's numbers.

**Fix.** That job names all the tasks, and the command gives the same refusal as for a Rust module. It checks `int` and `float` before it submits.

**Test.** The calls `nothing` and `add 1.5` in `crates/cli/tests/cluster/python/mod.rs`, which asserted the old code.
