# A WASI program's backup in `/tmp` was the only copy of a file

**Found** by independent testing of the clients.

**How it showed.** With `--dir .::/in -o .`, a program copied `/in/level.map` to `/tmp` and wrote `/level.map`. The old file was gone.

**Cause.** A WASI result says what was left in `/tmp` only on request, and that was made only for a mount that is in place.

**Fix.** It is requested whenever the output folder and a mount overlap. A user's file that was mounted at another path is now saved in any case, by [the rule for replacing a file](../replacing-a-users-file.md).

**Test.** `a_wasi_programs_times_variables_and_scratch_files_count_as_a_native_programs_do`.
