# A recheck on this machine took its own earlier file for an edit, and failed

**Found** by independent testing of `kiln ninja`.

**How it showed.** Kiln put a stale `version.h` back, and failed every build, though nobody had edited it.

**Cause.** Only the last run's writes counted as the step's, and that run ended by the coarse clock, before its last write.

**Fix.** A run ends by the precise clock. The times of earlier rechecks that changed files are remembered, and a file from one is saved, but not put back.

**Test.** cli `what_any_earlier_run_here_wrote_is_no_edit`.

**Cost.** The build's memory has a new version, so each step is rechecked once.
