# After a restart, two branches of a parent got each other's children

**Found** by independent testing of de893528.

**How it showed.** Two pipelines under `try_join_all` each called `stamp()`. The parent's node was killed, and the job then said that an asset was stamped 3 s before it was cooked.

**Cause.** Equal calls are told apart by the order of their spawns, and a later attempt heard of ends in another order.

**Fix.** A later attempt is shown the earlier one's [transcript](../transcripts.md).

**Test.** `a_restarted_parents_branches_get_their_own_children_back` in the cluster's tests, and the simulation's `restarts` scenario.

**Cost.** 15 to 22 bytes in the ledger for each child that is spawned after a wait, and one more attempt event for each such wait.
