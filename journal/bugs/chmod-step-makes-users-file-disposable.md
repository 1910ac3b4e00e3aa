# A `chmod` step made the user's files disposable

**Found** by independent testing of `kiln ninja`.

**How it showed.** After a step had run `chmod -R` over edited sources, a recheck of the step that unpacks them removed the edits.

**Cause.** Any state that some step had left counted as the build's own.

**Fix.** A recheck treats another step's work as an edit.

**Test.** cli `edits_stay_although_a_later_step_has_passed_over_them_or_they_only_cut_a_file_short`.

**Cost.** A stale step fails if it would replace what a later step has patched.
