# A retry cancelled a child that it wanted

**Found** by independent testing of retries. The fix for [workers that ran on](cancelled-workers-run-on-and-hang-the-job.md) caused it.

**How it showed.** A retry cancelled its new `step("probe")`. Kiln cancelled `step("main")` too, and a client that joined that was told so.

**Cause.** Orphans with the entrypoint of a cancelled child were guessed to be that child.

**Fix.** No orphan is cancelled for that. They [give way](orphan-keeps-its-slot.md) instead. The guess remains only for format 11's entries.

**Test.** `a_parents_cancel_of_a_new_child_ends_no_child_that_it_has_yet_to_ask_for_again`.

**Cost.** An endless orphan may use a spare slot until its parent ends.
