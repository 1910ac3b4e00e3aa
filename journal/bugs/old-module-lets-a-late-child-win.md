# In a module of an older SDK, a late child beat its timeout

**Found** by a review of the known issues.

**How it showed.** A module from before format 13 let any child win that had ended by the time its parent looked. One of format 13 does so with clones.

**Cause.** The code that decides is inside the module, and [no order of the host's answers mends it](../event-history.md#modules-of-a5f5ea1a-keep-their-own-rule).

**Fix.** The host [fails such a task where it could be wrong](../races-in-a-guest.md#modules-of-older-sdks), and says to rebuild it.

**Test.** `an_old_module_is_refused_only_once_it_may_have_heard_of_both_ends_of_a_race`. `the_live_jobs_of_format_12_end_rightly_and_their_module_still_runs` now expects that failure of the one job whose child ends beside a timer.
