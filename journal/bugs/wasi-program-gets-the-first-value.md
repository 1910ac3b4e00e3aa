# A WASI program got the first of two values of a variable

**Found** by independent testing of the clients.

**How it showed.** With `--env MODE=debug --env MODE=release` it saw `debug`, and a Linux program saw `release`.

**Cause.** Both were passed on, and the C library's `getenv` takes the first.

**Fix.** The process keeps each name's last value, whichever client sent it. An earlier release's result is not reused if the program could have met this bug.

**Test.** `a_wasi_programs_times_variables_and_scratch_files_count_as_a_native_programs_do`.
