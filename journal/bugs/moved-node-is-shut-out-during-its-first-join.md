# A moved node was shut out if its original said hello during its first join

**Found** by [one seed of the simulation](../audit.md).

**How it showed.** The moved node's join had been proposed and not committed. The original joined behind it and replaced it, and the moved node was turned away.

**Cause.** `on_hello` checks addresses against the committed roster. It waited for a join that was on its way only if the sender was itself arriving.

**Fix.** Every new process waits for that join, and is then judged by it. A node that restarts during its own join tries once more.

**Test.** `a_moved_node_is_not_shut_out_by_its_original_while_its_join_is_being_committed`, seen to fail without the fix.
