# `kiln exec` failed if a mount was a pipe

**Found** by independent testing of commands.

**How it showed.** `--dir <(generate)::/a` ended in "cannot store the files' times".

**Cause.** The tables of times and modes resolved each mount's path, and a pipe's leads to no name.

**Fix.** A mount that is neither a file nor a folder gets no rows.

**Test.** `a_pipe_can_be_mounted_for_a_program_that_sees_real_times`.
