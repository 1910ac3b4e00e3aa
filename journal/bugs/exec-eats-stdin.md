# `kiln exec` in a `while read` loop swallowed the list

**Found** independently, at b2310fb.

**How it showed.** Only the first item was built, and the loop exited 0. Also, `exec --key K < f` and `cat f | exec --key K` were different jobs.

**Cause.** Input that was ready was stored at once, whether or not the program read it.

**Fix.** The program always runs first without its input, so one that reads it is started twice. Reading a file without moving its offset would have saved that, but not for a pipe, and
a key must find the same jobs for both. Only `/dev/null`, without a key, is given at once.

**Test.** `exec_leaves_input_that_the_program_does_not_read_and_a_key_takes_a_file_for_a_pipe` in `crates/cli/tests/cluster/tools.rs`.

**A bug in the fix,** found independently. A keyed command now always began without its input. But format 7 had given a file or `/dev/null` from the start, so repeating such a key after the upgrade was refused,
even while its job still ran. So was the key that `kiln exec` suggests when it cannot tell whether a job has started. If the key is in use and the input is a file or `/dev/null`, it is now tried once with that input:
`a_key_finds_a_job_that_was_given_its_input_from_the_start`.
