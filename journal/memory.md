# A node's memory, and parents that start again

## The problem

`memory_bytes` only decided which tasks were eligible, and when waiting parents were parked. Guests that waited on timers
took a 512 MiB node to 3 GB, and outcomes that guests never collected took a 1 GiB node to 3.3 GB. A full node also stopped
preempting, so a hog kept other users out. And parking could loop: a parent that had cancelled a child gave it a new id
on each restart, so the sibling that was handed it was new too, ran again, and pushed the parent out again.

## Options for the bound

Only the third was built.

1. **Reserve each task's declared limit.** Tasks declare 512 MiB and use 10, so most slots would stand empty. Parents that
   hold reservations while they wait for children deadlock.
2. **Block a guest that grows** until there is room. Two half-grown guests deadlock, so something must be evicted anyway.
3. **Count what is used, and evict.** The ledger remembers what an evicted attempt had, and the next one reserves a quarter
   more before it starts. Without that it would start, grow and be evicted again at once. An attempt that cannot reserve
   within a second goes back to its leader, so that fair share and placement decide again.

Victims come only from users who have more than an equal share of the node. Strict enforcement cannot finish every job: a
parent of 300 MiB that cannot be restarted, and its child of 300 MiB, never fit in 512. Nor can it let a small task in
beside one that fills the node, without discarding the large one's work. So a few attempts are spared until the node is a
quarter over; `worker/state/memory.rs` lists them.

The review's guests, in a debug build on a busy machine, by each node's peak resident size:

| Guests | `memory_bytes` | In the review | Now |
|---|---|---|---|
| 45 that hold 200 MiB and wait 15 s, on 3 nodes | 512 MiB | 3 GB | 639 MiB, and 367 attempts for 46 tasks |
| 8 that each ask for 101 results of 4 MB | 1 GiB | 3.3 GB | 67 MiB |

The 639 MiB is two guests, and a third that fills its memory before its next epoch. Most of those attempts found no room
for their reservation and never started.

## Options for the loop

1. **Reattach to the cancelled child.** Then a superseded attempt's cancel shows, which breaks promise 2.
2. **Never evict a parent that has cancelled.** It misses parents whose children's arguments come from the clock, and
   lets any guest opt out of the bound.
3. **Notice the waste.** At each eviction the ledger counts the children that the attempt left unclaimed. Once that has
   grown, or the parent has cancelled a child, it is spared as above. If it still cannot stay, the tenth wasted restart fails
   it with a message that says what to change. We chose this.

Spared parents keep a node at its limit on waiting guests for longer, and the simulation then found an older bug on three
of its 200 seeds. A task that joined a sibling which had already ended was parked before the answer came, was woken at
once, and did that for ever. We first blamed the allowance that these parents shared with those on timers, and split it;
that was right to do, but was not the cause. Now a watch is answered, and a task is not parked until it has been.

## Children that are no longer wanted

When a restarted parent spawns a new child, its unclaimed ones and all below them go to the back of the job's queue, and
come forward again if it claims them. They are not cancelled: a build that spawns as results arrive sees them in another
order after a restart, and claims the rest a moment later. With 60 unwanted children before 10 wanted ones, on two slots,
the job took 35 s of simulated time before. Unwanted children that are already running keep their slots.

## What the second review found uncounted

All were on a node with 512 MiB for guests, except the last.

| What | The node reached | Now | After |
|---|---|---|---|
| A waiting host call's arguments: 240 strings that are the same 256 KiB | 6.1 GB | They are bounded by the task's limit, and counted for the node | 212 MB |
| 58 more instances of 8,000 globals each | 3.0 GB | Instances and tables count against the task's limit, by an estimate from the module | 45 MB |
| Modules that waiting guests keep mapped after eviction | 1.8 GB more disk in a minute, and growing | 2.25 GiB a user, with those in the cache | Stops at 1.3 GB more |
| Rows of the table of objects, on a node of 4 GiB | 8.2 GB | A row is smaller | 3.5 GB |

A guest's native stack is still not counted. Its depth can be seen at a host call, but not how deep it has been, and to charge each
waiting parent the whole megabyte would evict honest ones. ([It is counted now](bugs/k22-native-stacks-pass-node-memory.md).)

Cancelling 1,800 tasks that each awaited the same 1,000 took 4.3 s of the worker's control thread, since each was searched for in a list.
With sets it takes 1.0 s, and a bystander's guest stopped 0.09 s after her cancel instead of 3.6 s. No test times that.
