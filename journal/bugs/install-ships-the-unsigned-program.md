# `sign` and then `install` installed the unsigned program

**Found** by independent testing of builds. [An earlier fix](change-by-another-target-is-never-noticed.md) caused it.

**How it showed.** A target signed the program in place. Any build that did not need that target linked the program again.

**Cause.** Only needed steps excused a change. That is right for what a step saw, but was applied to what it left too.

**Fix.** A file that a step left may be as any step but its own ancestors has left it. The first try excused only its followers, so a `format` target with no dependencies still failed the next build.

**Tests.** cli `what_a_later_target_has_put_in_an_output_stays_until_that_is_stale` and `a_target_may_tidy_a_generated_source_without_depending_on_it`.
