# A job near its quota neither ended nor failed

**Found** in a replay of 100,000 tasks on an overloaded machine, where writes waited for recounts.

**How it showed.** Two small jobs were tried, on six nodes with a quota of 60 MB. The first guess was that many small results converge too slowly, but 1,500 of 100 kB failed in 6 s, as they should.
Forty results of 12 MB stood at 7 tasks of 41 for the two minutes that they were watched.

**Cause.** Each attempt had stored part of its result. Those loose packs filled the quota and the margin, so every write waited for them to be collected. But their attempts were alive, and held them. Only the limit of six periods would have ended that.

**Fix.** Half of a request's id now names its writer. Shard 0's leader adds up, in memory, what the writers that keep asking have stored. If that does not fit beside what a fresh recount has found, it refuses them with `over_quota`.
The job of forty now fails in 5 s. What is stored and sent keeps its format.

| Option | Why not |
|---|---|
| Wait less long | Garbage takes up to four periods to go, so a lost attempt would fail a job that fits. |
| Let one writer at a time pass the margin | Tasks that write and return nothing could then fill the disks. |
| Add up on each node | Each of a thousand nodes has too little. |
| Count the packs that wait, too | Many small tasks that only wait for garbage would be refused. |

These were weighed by reasoning.

**Tests.** `attempts_that_wait_for_each_others_room_are_refused_and_later_ones_are_not` and `attempts_wait_for_garbage_to_go_and_for_a_fresh_recount`.

**Cost.** Tasks that together hold more temporary data than their quota, while the margin is full too, are refused even if a collection would have let them finish.

**Still open.** The large replay was not run again. It may have had a second cause: an early recount rests eight times as long as its scan took, and a refusal takes two recounts. Every waiting write also asks shard 0 twice a second.
And a doomed job's later tasks may wait for the refused ones' garbage, if their parent goes on waiting for them.

`testing/known-bugs/progress/job-over-its-quota-is-slow-to-fail` shows that, and is expected to fail. Its first wave of eight tasks was refused in 6 s, the second in 18 s, and the third still waited after 18 s.
Failing the job at its first `over_quota` was weighed. But a parent may handle that error, and go on with work that fits. Refusing later writes with no recount would fail those too.
