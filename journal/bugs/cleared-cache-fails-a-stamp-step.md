# A cleared cache failed a stamp step

**Found** by independent testing of [the rule for rechecks](../ninja-rechecks.md#one-rule), which caused it.

**How it showed.** With `~/.cache/kiln` removed, an edit to an undeclared input failed the build, over a header that only Kiln had written.

**Cause.** Kiln writes a result later than the run that it logs, so by its time the header was an edit.

**Fix.** A file that is dated together with the step's output counts as the step's.

**Test.** cli `what_kiln_wrote_is_no_edit_once_its_cache_is_cleared`.

**Cost.** None. A file whose date the step set, as `tar` does, still passes for an edit.
