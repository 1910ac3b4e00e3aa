# A greedy user's turns at memory kept out another user's small jobs

**Found** independently, at 9d1264d. [Turns at memory](k20-large-task-starves.md) caused it.

**How it showed.** On a node of 256 MiB, one user had a lasting task of 100 MiB, one of 235 MiB and a stream of 10 MiB. Another's jobs of 40 MiB took up to 18 s.

**Cause.** A turn evicted the largest newcomer, whoever's it was. So the turn's own user could fill what was left with smaller tasks.

**Fix.** The turn's own user loses attempts first, and then the user who holds most.

**Test.** `a_turn_at_memory_keeps_out_its_own_users_newcomers_before_anothers` in `crates/worker/src/state/tests.rs`. Seen to fail without the fix.

A cost of turns remains, which docs/security.md lists: a job that needs more than a turn leaves, though within its share, waits for the turn or goes to another node.
On a cluster of one node, jobs of 110 MiB beside a long task of 220 MiB waited 6, 11, 21, 41 and 81 s, where none had taken 3 s.
