# A recheck of one target made the next build wipe edits

**Found** by independent testing of `kiln ninja`.

**How it showed.** `kiln ninja a.tar` remade an archive for an undeclared input. The next build unpacked it over an edit, with no warning and no copy.

**Cause.** Only the build that made a recheck knew that the newer output was its own doing.

**Fix.** Kiln [records the time](../ninja-rechecks.md#what-follows-a-recheck) that each such file would have had, and only that makes a step due.

**Test.** cli `what_follows_a_recheck_is_only_rechecked_in_later_builds_too`.

**Cost.** A file in `~/.local/state/kiln/rechecks` while steps are behind, and copies of the files that have changed since they ran.
