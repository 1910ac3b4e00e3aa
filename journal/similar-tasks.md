# Builds of nearly equal snapshots share the tasks that are running

**Problem.** A task is given its whole snapshot, so two builds that differ in one file have no reuse key in common. Reuse by observation finds only tasks that had ended when the
child was spawned, and a build spawns all its children in its first second. Two builds that started together therefore each ran everything.

## Options

| Option | Why not, or why |
|---|---|
| The later build waits for all of the earlier | It is the least code, but the later build then depends on the other's last task, and on its user's share. |
| Each attempt looks again on its node, before it starts | It spreads the checks. But both builds take their tasks in the same order, so the counterpart is usually still running. |
| The parent's node holds the spawn back | Spawns are ordered, so one child would hold up all the later ones. |
| **The leader holds a task until its counterpart has ended, and then looks again** | Built, from the claims that equal tasks already use. The others were only reasoned about. |

The counterpart is the task that first claimed the same *similarity key*, which leaves out trees and large blobs (`scheduler/reuse/similar.rs`). The key is only a hint for whom to wait.
A result is still taken only if its record's reads give the same answers. Parents do not wait for each other, so a changed child delays only itself.

A wait in vain costs a task its counterpart's whole run. So only a job with 32 unfinished tasks waits, only for a key that none of its other tasks has, and only while it has more tasks than the farm
has free slots. After eight waits, it goes on if at least one in four has paid.

## What it measured

`bench/together.py SHAPE --tasks N`, replayed by `bench/run.py` on eight nodes of three slots and a quiet 32-core machine, three times each in turn with 5f83415f. Every answer was right.
The new build also had [pacing and a window of spawns](first-wave.md), which were not switched off for these shapes.

| | Before | After |
|---|---|---|
| `commits`, 4,000 tasks each: attempts | 6,780, 6,786, 6,785 | 4,102, 4,116, 4,122 |
| The later build's end, s | 10.5, 10.3, 10.5 | 7.8, 7.8, 7.9 |
| `trees`, 2,500 each: attempts | 5,002, 5,004, 5,008 | 2,756, 2,756, 2,757 |
| The later build's end, s | 9.2, 9.2, 9.3 | 6.1, 5.8, 7.0 |
| `unrelated`, 2,000 each, where every wait is in vain: the later end, s | 6.4, 6.3, 6.4 | 6.5, 6.3, 6.2 |

So the second build runs 3% of its tasks in `commits`, and 10% in `trees`. Both figures include the tasks that really changed, and their parents. In `commits`, textures were equal and shared already.

**What is left.** The later build ends about a second after the first, which is how seldom a task that has waited long checks on its counterpart. A notice of the counterpart's end would save most of that.
All of a job's second looks run on its leader's node. Neither that nor the checks were measured at 20,000 tasks, on a large farm, with native commands, or under faults.
A task that a job gives up waiting for is not looked up again, and nor is the counterpart that it then overtakes.
