# A healthy node that stands still is taken for lost, and its finished task runs again

**Found** by [the long run](../final-check.md#the-long-run) of the fault harness, on an overloaded machine.

**How it showed.** 245 tasks that had returned ran again. Nearly all had not yet stored their results.

[The script](../../testing/known-bugs/other/k54-starved-node-repeats-a-finished-task) gets the same on four nodes, by stopping and continuing them. The replicas stand still for 2 s, while a task finishes with 1 MiB of output.
Then its node stands still, and is lost after 2.1 to 3.2 s, in twelve runs of twelve. It wakes, and runs the task again as attempt 2. If only the replicas stand still, the task runs once.

**Cause.** These are the steps in the script. It is not shown that the long run had no others.

1. The leader has heard from no quorum for `QUORUM_TIMEOUT`, so it steps down, although it stood still itself. It is elected again within 0.1 s, with no sessions.
2. A new leader gives its nodes only 2 s to connect, which is `RECONNECT_WITHIN` in `shard/leader/detector/reconnection.rs`. The log has the loss 2.007 s after the election. With no election, 3 s of silence is enough.
3. `lose` in `ledger/attempts.rs` fences all of the node's attempts at once, even if no other node can start them. So the node's return saves nothing.

## What else was tried

Five nodes with two endless tasks were stopped and continued in a cycle for 25 s, on a machine with a load of 70 to 200. Two starts mean that nothing ran again.

| Nodes stop | Stopped, s | Running, ms | Runs | Runs that lost a node | Starts in each |
|---|---|---|---|---|---|
| Together | 0 | 1,000 | 1 | 0 | 2 |
| Together | 0.4 | 2 | 3 | 1 | 4 |
| Together | 0.4 | 0.3 | 2 | 1 | 4 |
| Together | 0.6 | 0.3 | 2 | 0 | 4 |
| Together | 1.5 | 20 | 2 | 0 | 4 |
| Together | 4 | 50 | 1 | 0 | 6 |
| Each at random | About 0.3 | 5 | 1 | 0 | 2 |
| Each at random | About 1 | 20 | 1 | 0 | 4 |
| Each at random | About 2 | 500 | 1 | 0 | 4 |

No cycle lost a node every time, so none is the test. Both losses had stops of under 0.5 s. That fits the detector, which excuses only its own gaps of over `STALL`, and counts shorter ones as the nodes' silence.

**A wrong guess** was that work is repeated only when a node is lost. Most runs started their tasks again with no loss. Probably their leases ran out, but that was not traced.

## Still open

These are proposed, best first. None was built.

| Change | Gain | Cost or risk |
|---|---|---|
| Fence a silent node's attempt only when its successor is assigned. | A node that is back before a slot is free repeats nothing, and an overloaded farm has few free slots. | It changes what a logged command does, so it needs a new format. |
| Let a finished attempt store and offer its result after its lease has ended. | The lease bounds how long a guest runs, and this one has stopped. The ledger still accepts only one attempt. | Its packs must be held for as long. |
| After an election, give a node all of `SUSPECT_AFTER`, less what the election really took. | An election no longer makes the detector stricter. | A silent node's tasks restart up to 1 s later then. |
| Postpone deadlines by every tick's lateness, however small. | A leader that is starved in short turns no longer blames its nodes. | It finds dead nodes later. |

A longer time-out is no fix. A silent node's tasks must restart within 5 s, and a starved node looks the same as one that is cut off.
