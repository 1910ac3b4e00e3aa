# A recheck took a later step's work for an edit

**Found** by independent testing of `kiln ninja`.

**How it showed.** Under plain Ninja, a later step changed the mode of an undeclared output. A recheck of its maker then failed.

**Cause.** Only the file's change time was compared with the step's run.

**Fix.** A file whose bytes were written during that run is the step's.

**Test.** cli `a_new_mode_is_no_edit`.

**Still open.** What plain Ninja wrote for another build folder: `what_ninja_wrote_for_another_build_folder_is_no_edit`. Kiln has no record of that folder, so it refuses. No fix was tried.
