# A leader assigns a task only to a place that its node has promised

**Problem.** On [a busy farm](busy-farm.md) eight shards raced for the same free slots and victims. The loser's attempt was handed back and placed again, at two commits a try, and a late leader had
staler reports. That made 1.7 attempts a task on 200 nodes of one slot. On 6,000 nodes the release's longest tasks also seemed to wait 26 s for a node.

**The model.** `crates/shard/tests/shard/busy.rs` runs the real worker and eight real shards on paused time, with 240 slots, a release of 817 tasks, and everyday jobs for 70% of the slots.
It shows the fault: 1.63 to 1.74 attempts on nodes of one slot. Its work would fill the slots for about 1.15 times the release's longest chain, so that is its floor. *Warm* has hints, and *cold* has none.

## Options

| Option | Why not, or why |
|---|---|
| Tell every shard of each changed victim at once | The study measured 1.17 attempts. It costs seven reports a task, and a late leader still races. Not built. |
| Each shard owns some nodes' victims | The study measured 1.15, and an everyday p99 of 11 s. |
| Every slot always belongs to one shard | Taking a slot back needs its holder's leader to answer, which may be the late one. Only reasoned about. |
| **The leader asks, and the node keeps the place or refuses** | Chosen. Reports become hints, and a race costs one message each way. |

An ask adds a round trip, so three kinds of place need none: [an offer](offers.md) to a shard with a backlog, a spare place on a node that is mostly idle or has short tasks, and all places in a cluster of one shard.
Spare places are the one way in which shards can still collide. The extra attempt then leaves by the queue's own time limit.

A place is kept for as long as the shard's permits come in time. That replaced the second after which an offer lapsed, which had made a slow commit lose its slot.
A leader learns from the load reports which places it has no use for, and declines them, so no message of its own has to end a promise.

## What each step gained

Nodes of one slot, fsyncs of 20 ms, and one seed. Each cell has attempts a task, the release against its longest chain, and the everyday p99 over each job's own chain.

| | Warm | Cold |
|---|---|---|
| Before | 1.625; 2.08x; 1.9 s | 1.704; 2.01x; 2.2 s |
| Asks, and victims by length | 1.077; 1.45x; 3.1 s | 1.103; 2.03x; 1.8 s |
| That, and no large job's task ever moves (not kept) | 1.012; 1.50x; 2.0 s | 1.005; 1.90x; 1.6 s |
| All of the rules below | 1.043; 1.45x; 1.5 s | 1.045; 1.95x; 1.2 s |

At most one attempt in 2,357 is now released before it has begun. The other extra attempts are moves. To forbid those is as good in this model, but a task could then wait for ever beside an idle node.
On nodes of six slots with fsyncs of 100 ms, 1.171 attempts became 1.004. In the shard's `rush` tests, 1.023, 1.066 and 1.016 became 1.000, 1.002 and 1.000. With tasks of 40 ms, 1.013 became 1.011.

Each rule was then switched off by itself, on three seeds.

| Without | Attempts, warm | Cold | The release, warm | Refusals, warm |
|---|---|---|---|---|
| Nothing | 1.021 to 1.045 | 1.034 to 1.044 | 1.45, 1.33, 1.91 | 981 to 1,307 |
| Short victims first | 1.035 to 1.061 | 1.035 to 1.039 | **2.10, 2.26, 1.93** | 663 to 789 |
| Only one long wait strands a task, and it must outlast all its computing | 1.026 to 1.048 | 1.041 to 1.046 | **1.67, 1.63, 1.74** | 991 to 1,299 |
| A move needs a slot that has been free for 400 ms | 1.032 to 1.062 | **1.060 to 1.091** | 1.45, 1.47, 1.38 | 994 to 1,155 |
| No move while the job has time to spare | 1.029 to 1.051 | The same | 1.40, 1.33, 1.39 | 949 to 1,388 |
| Nodes that this shard has just used come first | 1.025 to 1.040 | 1.036 to 1.045 | 1.92, 1.38, 1.87 | **2,235 to 2,339** |
| A task that has been refused three times may preempt | 1.019 to 1.046 | 1.037 to 1.041 | 1.46, 1.41, 1.42 | **1,508 to 2,340** |

The release's time is decided by its one unluckiest task, so it scatters. In the run of that kind that was traced, a task of 20 s was moved after 31 s. Such a task now keeps its attempt and gets a second. That was not measured by itself.
Last, a node tells a leader that asks only good news at once. In the `rush` test of ten users, 8.6 packets from nodes for each task became 5.3. They had been 7.9 before asks.

## Why the longest tasks waited

There were three causes. The first two were traced in the model, and the third on 6,000 nodes.

1. **Everyday tasks suspended them as readily as short ones.** The node chose its victim by length, but the leader chose the node, and on a node of one slot that is the whole choice.
2. **Many short suspensions added up to a move.** A task moved once its waits came to half of its computing, however soon it would have had its slot back. One of 20 s started again after 28 s, and its history showed that as a wait for a node.
3. **[The next release then started them last](bugs/restarted-task-is-profiled-as-short.md),** because the restarted attempt had reported almost no computing.

## On 6,000 nodes

One busy run had asks, with the changes to leases, sessions and quotas, but neither the rule of good news nor what follows here. It made 1.011 attempts a task, where the old code made 1.35.
The release took 47.8 s, where it had taken 63 to 85. All the longest tasks began within 3 s, and nine in ten of those over 15 s were suspended for at most 2.3 s. But one of 29 s was suspended for 14 s, and that decided the release's time.

The likely cause is that an ask accepted a victim one step longer than the leader expected, and more after refusals. So a task that its hint calls urgent or critical now counts as far longer than any other, and no ask for an ordinary victim gets it.
A task that has been refused once then accepts any ordinary victim, since everyday jobs on the release's own shard had waited 13 s for nodes, and each refusal waits in a late leader's queue.
In the model those two changes left the release's time as it was, and took 1.043 and 1.045 attempts to 1.037. Neither was measured on many nodes.

## What went wrong

- **A refusal could repeat without end.** The node counted the asking shard's own promises as victims, and the leader did not. So the report that came with a refusal led to the same ask, until a commit ended.
  On paused time none did, and the tests of weights hung. The node now counts as the leader does.
- **The node first decided whether a slot had been idle for long enough.** That doubled the refusals, since every stranded task asked twice a second.
- **[A silent leader kept its places](bugs/silent-shard-keeps-slots-idle.md).**

## What it costs, and what is left

- A task that must ask starts one round trip later, and its assignment cannot share a commit with its spawn. That is every task without an offer on a farm of one-slot nodes with several shards.
  In the model on nodes of six slots, the median everyday job went from 258 to 297 ms over its chain. On nodes of one slot it went from 425 to 346.
- About two asks in five are refused in the model. A refusal also wakes a session that rests.
- A cold release is no faster. Nothing says which tasks are long, and it has 30% of the slots for 20 s, so a long task may start near the end of that.
- A task that is asked of a paused node waits until that node's session ends, as an assigned one did.
