# Which of a job's tasks starts first

**Problem.** With `--background-per-s 2000` the release took 1.39x the free farm. Everyday jobs take most
of the slots for 20 s, so the release's last tasks start after that, and one of them may take 30 s.

## What could be known

In `generate.py` a task's time is drawn by itself. It owes nothing to the size of what the task reads, or to
its place among its siblings. Only its kind counts: a texture takes 1.5 times as long as a compile, and reads
one large range where a compile reads nine small ones. A warm run has the same reads and times with new
salts. A cold run shares nothing with any earlier one.

## A simulation first

`bench/order.py`, seeds 1 to 5. Only compute takes time, and nothing is preempted.

| The release's order | Against the free farm | Everyday p99 over bound, s |
|---|---|---|
| As spawned | 1.36, 1.34, 1.38, 1.39, 1.33 | 0.2 |
| The same, and everyday tasks wait for up to 1 s | 1.29, 1.28, 1.34, 1.33, 1.26 | 1.0 |
| The same, 4 s | 1.11, 1.11, 1.12, 1.10, 1.08 | 4.0 |
| Most bytes to read first | 1.39, 1.31, 1.38, 1.37, 1.42 | 0.2 |
| **Largest single input first** | 1.12, 1.21, 1.12, 1.26, 1.18 | 0.2 |
| **Longest first, if that is known** | 0.86, 0.84, 0.93, 0.90, 0.87 | 2.9 |

The first row matches the real miss, so that was the order and not overhead. Making everyday jobs wait cannot
meet both targets. The total size of a task's inputs says nothing, since most of a compile's is headers that
all share. Its largest input is usually its own subject. Longest first leaves no slot free for seconds, so it
needs preemption, which Kiln has and the simulation does not.

## The first version

It has since been replaced by [hints](hints.md). It was `placement/history.rs`. Nothing in it knows the workload's format, or sees an argument's value.

- A finished task leaves a *run*: a hash of the handles and ranges that it said it would read, its entrypoint,
  its node, and the whole seconds for which it held a slot. The module and the other arguments are left out,
  because the task that runs again on the same inputs is the one whose compiler or flags have changed.
- Tasks that read nothing go first, since they are likely parents. New tasks are next, by their largest input,
  since any may be the longest. Known ones follow, longest first.
- A node preempts the task that is expected to be shortest, and resumes the longest first.
- Runs go to every shard's leader. **The old table of last readers did not**, so a warm build found its
  cached inputs only if its job hashed to the same shard as the cold one: one time in four on 1,000 nodes.

The history is in leaders' memory, 400,000 runs at most. A new leader starts with none. A file that has changed
is new, though its last version would be a good guess.

**A wrong guess:** that the order could do no harm where it does no good. On `box` the release took 1.113x cold and
1.128x warm (one run each, on a noisy host), where it had taken 1.06x. The likely cause is that sorting by size
scatters siblings, so that every parent's own work is left until the end. Sizes are now ignored behind a backlog of
24 tasks a slot. With that it took 1.090x cold (one run, at `e6cacc9`).

## What it measured

`bench/table.py thousand-busy`, one run at `e6cacc9`, with all 1,000 nodes on one quiet machine. Warm, the release took
**0.99x** the free farm. Cold it took **1.56x**, a miss. Everyday p99 was 3.9 s warm and 17.7 s cold, both misses. The
nodes spent 14 ms on each task of the cold run, so the machine's processors are the likely limit, and whether sizes help
a cold build is shown only by the simulation. The earlier 1.39x was warm, and on 16 machines.
