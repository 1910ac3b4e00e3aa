# ccache's settings were dropped on the farm

**Found by** independent testing of accepting results.

**How it showed.** With `CCACHE_BASEDIR`, `__FILE__` depended on where a step ran.

**Cause.** ccache was taken out of the command whatever its settings.

**Fix.** ccache is asked for them once, and any that is not on a list of harmless ones keeps its compiles here.

**Test.** `a_compile_stays_with_a_ccache_that_would_change_it`.
