# A step that could not be rechecked stayed stale, with exit code 0

**Found** by reading the code of rechecks.

**How it showed.** A step whose input had changed would have replaced an edit, patched twice or failed. Kiln warned once, and then had no work to do.

**Cause.** It remembered such a step as fresh.

**Fix.** [The build fails](../ninja-rechecks.md#one-rule) until the user removes or touches the output.

**Test.** cli `a_stale_step_that_cannot_run_twice_fails_each_build_until_the_user_has_chosen`. It takes over the in-place patch of `an_undeclared_input_renews_undeclared_outputs_and_repeats_no_patch`, which expected exit code 0.

**Cost.** Such a build fails although Ninja would pass it.
