# A change to only the mode or the time of an undeclared input was missed

**Found** by independent testing of `kiln ninja`.

**How it showed.** The output of `stat` or `date -r` stayed stale, with exit code 0.

**Cause.** Steps are shown modes and times, but Kiln remembered only bytes and the executable bit.

**Fix.** For a step on the cluster that is no compile, it also remembers the mode of each of the user's files that it read. It remembers the time too, if the step saw real ones and left nothing but its declared outputs.

**Test.** cli `a_step_is_stale_when_only_the_mode_or_the_time_of_an_undeclared_input_changes`.

**Cost.** A script runs again when a file that it read is touched. Each build looks at such files once more.

**Still open.** A new time alone does not make a step stale that has a stamp or undeclared outputs. Such a step may unpack or patch, and must not be repeated for every touch.
