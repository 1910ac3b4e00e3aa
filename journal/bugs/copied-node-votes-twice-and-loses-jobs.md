# A node's folder was copied to a new machine, the old one booted again, and accepted jobs were lost

**Found** independently, at 59c2720.

**How it showed.** With both processes up, the leader lost a link for a second and crashed. Jobs that had been accepted were then `unknown_task`.

**Cause.** Both processes were the same replica, and each passed the recovery rule, which takes the last process to be dead. Peers sent to whichever had called last.
A commit rested on the leader and one twin, and the third replica and the other twin elected a leader without it.

**Fix.** A replica that starts claims its id for its address in the rule's first round, and the second shows that the claim still stands. Peers then ignore that id's
requests and answers at any other address, and a peer that restarts learns the claims from the others. The older process stops its replica, says why in `kiln status`, and starts it again once
the newer has gone. A peer that was away while a node moved now makes that node's replica start once more. The wire format changes.

**Test.** `of_two_processes_with_copies_of_one_disk_*` and `a_twin_that_missed_being_displaced_*` in `crates/consensus/tests/group/bad_disks.rs`. Seen to fail with the fix switched off. The script and its control hold.

**Later.** Claims are kept only in memory, so two peers that restarted together could each keep to a different twin. A test then lost a commit. Each now compares its claims with the other voters'
in its second round, and on a difference drops its own and starts again. Each has chosen before it looks, so at least one sees the difference. Shards of four or six need no such check.
`peers_that_restart_together_and_hear_different_twins_*` in the same file was seen to fail without it. It was not tried on real processes.

**Closed** by [a new design](../membership.md). A copy of a whole farm used to displace the original's replicas. Claims are gone, and a copy at another address takes no part: see `crates/consensus/tests/group/moving.rs`. Its script is in `testing/known-bugs/fixed/` at a632d0b4.
