# `kiln exec --env NAME` ran the program without a variable whose value was not UTF-8

**Found** independently, as a lead, and reproduced at caaf656.

**How it showed.** The program ran as if the variable were not set, and nothing said so.

**Cause.** Every error in reading the variable was taken for its absence.

**Fix.** The command fails, and names the variable. A program's variables are text in its arguments, so the bytes cannot be passed on.

**Test.** `exec_refuses_a_variable_that_it_cannot_pass_on` in `crates/cli/tests/cluster/local_disk.rs`. It failed without the fix.
