# A busy shard's long tasks share their commits

**Problem.** On 132 nodes a task made two commits, and each took about 2 ms on the threads of Raft and its log ([the profile](cost-of-a-busy-task.md)). A commit costs that however little it holds.
A leader gathered proposals only while two batches were on their way, so on fast disks nearly each event had a commit of its own.

## Options

| Option | |
|---|---|
| Always leave 5 ms between commits | An earlier trial took 12% off a release's task, and added 16 ms to everyday jobs' median. A step of `chain` is two commits in 1.5 ms, so it would take seven times as long. |
| A gap that grows with the number of nodes | A chain of short steps would be slow on every large farm. Not built. |
| A gap that goes by the tasks' mean or median length | A chain that began beside long tasks would be slowed so much that it never became the majority. Not built. |
| A longer `ROUND_GAP` | Each step would wait twice, for its proposal and for its orders. Not built. |
| **A 64th of the length of the shortest tenth of the tasks that have lately ended, from 2 to 10 ms** | Built (`shard/leader/commit_pace.rs`). It needs 64 ends a second, so a quiet shard has no gap, and nor has one whose tasks are short or reused. A batch of 32 KiB never waits. |

## What is known

**Its gain in processor time has not been measured.** By construction a shard with long tasks makes at most 100 small commits a second. A busy farm's shard has about 250 tasks a second, with three or four events each.
A job has about five commits in a row, so it should take about 25 ms longer while the gap is on. To time it, compare `bench/run.py release --profile thousand --shards 8 --background-per-s 2000` with `LONGEST_GAP` at zero.

**It needs promised places.** While shards raced for slots, a later commit lost more races: the two `rush` tests of `shard` made 1.053 and 1.090 attempts a task, against limits of 1.05 and 1.08.
They pass now that a node promises a place before its assignment is proposed. The simulated busy farm of one-slot nodes gave these figures, where commits cost no processor time:

| | Attempts a task | The release against its bound | Everyday p99, s |
|---|---|---|---|
| Without the gap | 1.038 | 2.23 | 1.33 |
| With it | 1.041 | 1.99 | 1.20 |
