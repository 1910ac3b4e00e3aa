# A recheck put back lines that the user had deleted

**Found** by independent testing of `kiln ninja`.

**How it showed.** An unpacked source that had been cut short was restored after a variable changed.

**Cause.** A result that began with the present file was taken for an append.

**Fix.** It is one only if a second run adds more.

**Test.** cli `edits_stay_although_a_later_step_has_passed_over_them_or_they_only_cut_a_file_short`.

**Cost.** None.
