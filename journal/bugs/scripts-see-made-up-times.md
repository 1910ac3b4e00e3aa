# Scripts went by made-up times

Found by independent testing of `kiln exec`. `cat $(ls -t)` joined files in a scrambled order, `find -mtime +30` named a new file, and `[ config -nt stamp ]` was wrong if the stamp was empty. `./build.sh gcc` left half of its outputs stale. Each exited with 0, and steps of `kiln ninja` did the same.

**Cause.** Every program got made-up times, and detectors guessed whether that had mattered. A compiler's name in the first argument turned them off.

**Fix.** Only [known programs](../file-times.md#turning-the-default-round) get made-up times. The detectors are deleted.

**Test.** `a_script_sees_real_times_whatever_it_reads_and_is_called`, for each command, and `a_line_is_known_only_if_each_of_its_programs_is`.

**Cost.** Other programs are not shared between checkouts. In a build, each level of them takes a job.
