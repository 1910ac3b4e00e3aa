# `kiln exec --dir .::/ -o .` overwrote a file that `.kilnignore` had hidden from the program

**Found** independently, at d3f51a3.

**How it showed.** A tool that makes `.env` only if there is none replaced the user's secrets with its template. A log that it appended to lost its
old lines.

**Cause.** The program saw no such file and made one, and the client replaced whatever had that name.

**Fix.** The command fails, and writes nothing, if it would change a file that is ignored and lies where the program would have seen it. So an ignored
output that is written in place must be removed first, unless it comes out the same.

**Test.** `exec_does_not_replace_a_file_that_was_hidden_from_the_program` in `crates/cli/tests/cluster/local_disk.rs`. It was seen to fail without the
fix. The script and its control now hold.
