# `kiln exec -o` dated every file now

**Found** by independent testing of commands.

**How it showed.** After a `chmod` or `mv` of a stale output, `make` said that it was up to date.

**Cause.** Only `kiln ninja` asked for the times that a command left.

**Fix.** `exec` sets `lists_times` for all but compiles, and both sandboxes then give the same rows as for a step. `write/dates.rs` dates the staged files by them. Ninja's way of asking, a variable, would have shown in the program's environment.

**Test.** `files_come_back_with_the_times_that_the_program_left` and, for WASI, `a_moved_file_keeps_its_time_and_an_edited_one_its_other_names`.

**Cost.** A WASI program other than a compiler has one result with `-o`, and another without.
