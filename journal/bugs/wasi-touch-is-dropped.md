# A WASI program's `touch` was dropped

**Found** by independent testing of the clients.

**How it showed.** A program set a mounted file's time under `kiln exec --dir .::/ -o .`. The file kept its old time, so `make` kept a stale output.

**Cause.** Only a file whose bytes were written got into the result, and only what was in the result had its time listed.

**Fix.** If times are listed, a file or symlink with a new time is in the result, and a folder with one has a row, as for a native command. An earlier release's result is not reused if the program could have met this bug.

**Test.** `a_wasi_programs_times_variables_and_scratch_files_count_as_a_native_programs_do`.
