# A step whose stamp had been touched still wrote its files

**Found** by a test that failed once in 80 runs.

**How it showed.** After the user touched a refused stamp to keep things as they were, the next build renewed one of its files.

**Cause.** The touch counted only if the recheck was refused again, but it also hid the change that had caused the refusal. A file was then written if the clock had ticked between it and the stamp. The earlier guess, that the edit came too soon after Ninja's run, does not explain this.

**Fix.** A touched step stands unless there is a new cause to run it.

**Test.** cli `a_stale_patch_that_only_ninja_has_run_fails_the_build_too`, whose step now always lets the clock tick.
