# Two published names that no folder can hold together kept every output from being written

**Found** independently, at bdb6977.

**How it showed.** A job published a file as `game` and another as `game/more`. `kiln run` wrote neither, nor a third.

**Cause.** The client gave up at the first clash.

**Fix.** It writes all the others, and then fails with the names and handles of those that it left out. No folder can hold both, and failing the job
would throw away right results.

**Test.** `an_output_that_clashes_with_another_keeps_no_third_from_being_written` in `crates/cli/tests/cluster/local_disk.rs`. It was seen to fail
without the fix. The script and its control now hold.
