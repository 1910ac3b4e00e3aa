# A step that fell back found the copies that Kiln had saved for it

**Found by** independent testing of `kiln ninja`. Saving those copies had caused it. A step that searched the project built with a file twice, and exited 0.

**Cause.** The copies were in the build folder, under their own names. The same testing lost a file that was saved while a third step waited for a core, since one search served every step that had come back before it.

**Fix.** The copies go to the user's state folder, and a search serves only the steps that start within 100 ms of it. So each late step may now cost a walk of the project.

**Test:** `what_a_late_step_deletes_is_saved_if_it_was_moved_there`. The stale search has only the tester's script, which held once it also looked for the copy in the state folder. A moved folder that is then touched is [still missed](../../docs/known-issues.md#lost-data).

The differential tests then failed in a fresh clone. Their projects' top is Kiln's own checkout, so the search copied other tests' files from `target`, and one that had meanwhile become a folder stopped the build. Such a file is now passed over, and so is a folder with a `CACHEDIR.TAG`.
