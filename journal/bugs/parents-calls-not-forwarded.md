# A parent behind a cut link never ended, since some of its calls were not forwarded

**Found** by independent testing of de893528.

**How it showed.** On a node that was cut off from only its leader, a parent that restarted, or that returned a child's blob, waited a minute and started again, for as long as the link was down.

**Cause.** `shard.argument_packs` was missing from the list of forwarded calls. The node between also sent every call on the control lane, where the leader refuses bulk calls.

**Fix.** Bulk calls are forwarded on the bulk lane. Code that sends a leader a call that only nodes may make no longer compiles unless that call is in the list.

**Test.** `a_parents_bulk_calls_reach_the_leader_by_way_of_another_node`, and the two scripts `testing/known-bugs/fixed/*-behind-a-cut-link` at a632d0b4.
