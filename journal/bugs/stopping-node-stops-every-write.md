# A node that waits for its tasks to end stops every write

**Found** by independent testing of the store, on real processes at de893528.

**How it showed.** The only node of a rack was told to stop, with `finish_tasks_ms` set. Meanwhile every put failed, and its own tasks could not store their results.

**Cause.** It closed its store at the signal, though the roster still had it in service.

**Fix.** It closes its store only when it has finished waiting. A closed store also [counts as having no room](one-failed-disk-stops-every-write.md).

**Test.** `a_stopping_node_takes_copies_while_it_waits_for_its_tasks`.
