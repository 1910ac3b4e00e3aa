# A pin of a partly lost object waited out its timeout

**Found** by independent testing of the store.

**How it showed.** `kiln pin` of a tree that had lost a file failed only at its `--timeout`.

**Cause.** A pin retried "pack is not stored" as an upload does, whose packs may be on their way. The command then pinned a second time, although it had changed nothing.

**Fix.** A pin retries that answer for 5 s, which is twice the time in which a holder reports a new pack. It waits as long as before for holders that are silent. The command tries again only after it has stored an inline blob.

**Test.** `a_pin_of_a_tree_that_has_lost_a_file_fails_long_before_its_timeout`.

**Cost.** A pin fails if all of a pack's holders run without their disks for over 5 s. Run it again.
