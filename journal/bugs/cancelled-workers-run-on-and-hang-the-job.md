# Workers that their parent had cancelled ran on under their old ids

**Found** by independent testing of de893528.

**How it showed.** A root gave four workers a sibling's handle, cancelled the sibling and restarted. When it cancelled the workers, their earlier selves kept the slots, and the job hung.

**Cause.** A renewal gave unfinished witnesses new ids, but did not end them.

**Fix.** It ends them, and a lost node [no longer renews anything](../transcripts.md). If a retry gives its workers other arguments, its cancel of one also ends the orphans that have the same entrypoint.

**Test.** `a_cancel_after_the_transcripts_end_is_renewed_and_its_witnesses_end`, `a_parents_cancel_of_a_new_child_ends_the_orphans_like_it`, and the simulation's `restarts` scenario.

**Cost.** A parent that goes on to spawn such an orphan after all starts once more.
