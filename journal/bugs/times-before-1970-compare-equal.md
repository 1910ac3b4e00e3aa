# Times before 1970 compared equal

**Found** by independent testing of commands.

**How it showed.** `stat` in a native command gave 0 for each.

**Cause.** A table's rows were unsigned, and the client cut times off at 0.

**Fix.** They are signed. WASI's timestamps are not, so a WASI program still sees 0: `a_wasi_program_is_told_which_file_from_before_1970_is_newer` is expected to fail.

**Test.** `a_script_sees_times_before_1970` and `times_before_1970_are_shown_and_kept`.
