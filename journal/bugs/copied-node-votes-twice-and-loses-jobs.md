# A node's folder was copied to a new machine, the old one booted again, and accepted jobs were lost

**Found** independently, at 59c2720.

**How it showed.** With both processes up, the leader lost a link for a second and crashed. Jobs that had been accepted were then `unknown_task`.

**Cause.** Both processes were the same replica, and each passed the recovery rule, which takes the last process to be dead. Peers sent to whichever had called last.
A commit rested on the leader and one twin, and the third replica and the other twin elected a leader without it.

**Fix.** A replica that starts claims its id for its address in the rule's first round, and the second shows that the claim still stands. Peers then ignore that id's
requests and answers at any other address, and a peer that restarts learns the claims from the others. The older process stops its replica, says why in `kiln status`, and starts it again once
the newer has gone. A peer that was away while a node moved now makes that node's replica start once more. The wire format changes.

**Test.** `of_two_processes_with_copies_of_one_disk_*` and `a_twin_that_missed_being_displaced_*` in `crates/consensus/tests/group/bad_disks.rs`. Seen to fail with the fix switched off. The script and its control hold.

**Still open.** Claims are kept only in memory. By reading, twins could still both take part if one has been out of everyone's reach since the other started, both
peers restart together, and each then hears a different twin. No test shows that. A copy of a whole farm that can reach the original displaces its replicas.
