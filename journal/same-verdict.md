# Tests that give the same verdict on every run

**The problem.** CI refused the work since d42fcdc twice, on three tests that had passed where it was written. Two more had each failed once in 39 runs of d42fcdc.
One pass shows little, and a busy machine hides as much as it shows. All runs here were on one 32-core virtual machine.

## Every failure, and its cause

| Test | What was seen | Cause | Cure |
|---|---|---|---|
| `weights_hold_across_shards` | 83 to 87% for weights of 3 to 1 | The scheduler. [See below.](#weights-across-shards) | Count only the time in a slot. |
| `spinning_on_every_slot…` | Two attempts | The test. Two shards gave away one slot, and the node released the attempt that it had not started. | [It checks each fate, and counts the guests' starts.](faults.md) |
| `a_wide_parent_s_results…` | One result of 100,120 bytes was read, and counted as unread | The store. [See below.](#a-prefetch-that-races-with-its-read) | Count both under one lock. |
| `floods_of_handshakes…` | Over 2,500 open files | The listener did not wait for an aborted handshake to close its socket. | It waits. Without that line the test failed 2 runs in 152, and with it none in 132. |
| `equal_tasks_that_are_wanted…` | Its message was not kept | **Not known.** It did not recur in 428 runs, 24 or 32 at once, 128 of them begun with no compiled module. | None. It now prints more. |
| `a_task_that_fills_and_copies_four_gigabytes…` | It stopped after 2.1 s, in one of ten runs of all cluster tests | The sandbox. [See below.](#freeing-four-gigabytes) | Free large memories at the node's own priority. **The margin is still thin.** |

The second and fourth had been cured before these runs. The open files are not counted at one instant, but that cannot overstate their peak: the kernel always gives out the lowest free number.

**The likeliest cause of the fifth** is by design. A leader waits 300 ms for another to say who has a key, or how far that task has got, and then runs the task itself. Claims are also lost with their leader.
Dropping one answer on purpose failed the test in both of two runs, with `assemble` started two and three times. The leader now logs an answer that it gave up on, so the next failure will show whether that was it.
The same stall would make every task of a build that is waiting for an equal build run twice. That costs time and never an answer, and was left.

**Does a real build pay for released attempts?** Hardly. Six cold `box` releases had 12 to 31 more attempts than their 21,600 to 21,800 tasks, speculative ones included. A released attempt has computed nothing, and its task
waits a tenth of a second or more for another node. Farms with more shards were not measured.

## Weights across shards

In one shard, the lighter user gets each free slot. Across shards, any leader fills a free slot, and only preemption corrects that. A user may preempt until their count of running tasks reaches their share.
But a task counted from its placement until its end had committed, and for part of that time it holds no slot. So a user seemed to have their share before they did. [Two earlier repairs](reuse.md#fair-share) added nodes' queues to
what is shared out, which is a guess at that part, and erred both ways.

A test on simulated time (`shard/tests/shard/sharing.rs`) now runs real leaders and workers: three shards, 24 slots, and tasks of 900 ms or of 600 to 1,200. This is the heavier user's part of 960 tasks, in percent,
over both kinds of task and three ways of putting the jobs in different shards. It should be 72 to 78.

| Each fsync takes, ms | 1 | 5 | 20 | 50 | 100 |
|---|---|---|---|---|---|
| Queues count as capacity, by their average (dcd59c5) | 74 to 76 | 73 to 75 | **70 to 71** | **66 to 69** | **60 to 63** |
| Subtract the overhead of attempts that ran to their end | 73 to 74 | 73 to 74 | 74 to 75 | 74 to 78 | 74 to 77 |
| **Subtract that of released attempts too** | 73 to 75 | 73 to 75 | 74 to 76 | 76 to 77 | 74 to 77 |

The last two rows include both jobs in one shard, and leave out the first 60 tasks. With those counted, as in the first row, the chosen design gave 73 to 77.

The *overhead* is measured, not guessed (`scheduler/shares/overhead.rs`). When an attempt ends, its leader knows how long it counted, and its node says how long it had a slot. By Little's law, the differences in each second
add up to the mean number of the user's tasks that have no slot. That is subtracted from their count, and queues no longer count as capacity. The second row stayed within the limits, but came within 0.4 points of one.

Two other designs were not built. A leader could skip its user's turn while a lighter user waits in another shard, as one shard does. But gossip is 150 ms old, so every small job would hold a release back.
And the capacity could be the sum of all users' counts. But suspended tasks count, so each preemption would raise the preemptor's share.

**On real nodes with this fast disk, nothing was gained.** dcd59c5 gave 74.1 to 74.8% in seven runs, and the new design 73.3 to 74.8% in 38. The gain is where commits are slow, and was shown only on simulated time.
Raising every share by a ninth on purpose gave 81% on real nodes and 79 to 82% in the simulation, and failed all five tests.

`bench/run.py release tiny --seed S`, in turn, with seeds 21101 to 21103, shows no cost. Every answer was right.

| | dcd59c5 | After |
|---|---|---|
| `box` cold, against the free farm | 1.098, 1.112, 1.099 | 1.100, 1.107, 1.096 |
| Against the bound | 1.163, 1.191, 1.172 | 1.166, 1.185, 1.169 |
| Everyday p99, ms | 97, 565, 222 | 91, 405, 199 |
| Never read, MB | 2.2, 3.1, 3.9 | 6.6, 4.3, 8.0 |
| `tiny`, ms | 792, 1,172, 718 | 777, 785, 967 |

The rise in bytes never read, of 2,600 MB moved, was not traced.

**Left,** as an independent review found by reading:

- The average lags, so after a burst of short tasks a user's long ones count for too little for a few seconds. An attempt that is evicted reports nothing, and up to a second of its time in a slot counts as overhead.
  Either way, a user's tasks never count for less than half.
- Jobs' counts are not reduced, and are compared with their user's. So among the jobs of a user with short tasks, a second one may preempt the first for as little as half of its part.

## A prefetch that races with its read

A prefetch checked that a chunk was neither here nor on its way, then counted it, and then began the fetch. A read that began in between found nothing to mark as read. Two prefetches could also count one chunk twice.
The bytes were always right, and only `unread_bytes` was wrong.

The cluster test did not fail again in 101 runs. A test of the store that starts each of 3,000 reads within 100 µs of two prefetches failed five times in five, with 44 to 81 files miscounted.
Both are now counted under the lock that decides who begins the fetch. The larger miscount in [read-around](read-around.md) probably has another cause, and is not fixed.

## Freeing four gigabytes

This test had [missed its deadline before](audit.md), beside compilers, and was left. A cancelled guest counts as stopped, and gives up its slot, once its memory is free.
A small program that only frees 4 GiB showed where the time goes:

| Seconds to free 4 GiB | Processor time | Beside the cluster tests |
|---|---|---|
| At a guest's niceness, 15 | 1.0 to 1.3 | 1.2 to **2.3** |
| At the node's | 1.0 to 1.2 | 1.0 to 1.7 |
| In huge pages | 0.03 | 0.03 to 0.07 |

With four such programs beside the cluster tests, the test failed again at once, with 2.3 s.

| Option | |
|---|---|
| Huge pages above a guest's first 256 MiB (1d2d089) | No gain in the test. Wasmtime shows a component's memory only once it is called, and this guest works in its start function. Memory that grows in small steps would get none either, and a review found that a page fault would cost too much for the bound between checks. A first guess, that the allocator had turned huge pages off, was wrong. |
| Count a guest as stopped, and give up its slot, before its memory is free | Not built. It would make the deadline safe, but the test would then check less than it does. |
| **Free 128 MiB or more on a thread that has the node's priority** | Chosen. The test did not change. |

The two versions ran in turn, two tests at a time, beside a build of Kiln at a load of 35 to 85. Before, 9 runs of 20 missed the deadline, and took up to **19.4 s**. After, none of 20 did, and they took 0.8 to **1.96 s**.
In the runs that were not starved, the new one was often 0.3 s slower. The old one was a release build and the new one was not, and that was not traced.

**So the deadline can still be missed,** if the node gets less than about half a processor for that thread. An independent review also left these, by reading:
the guest's own thread must still run just before and after; what the node holds for a guest, such as its scratch files, is still freed there; and several large guests that are cancelled at once were not measured.

## Other suspects

Two independent readers went through every cluster test for ratios, background work and states that are read without waiting. None of what they found has been seen to fail, so no test was changed.

| Test | How it could fail | Tried |
|---|---|---|
| `uploads_and_pins_count…` | A recount misses a pack on its way. That is a [known gap in quotas](../docs/security.md#what-is-not-defended). | 60 runs at a load of 100 |
| `a_lost_blob_in_a_returned_tree…` | A write that takes over 400 ms is hedged, and the pack has three holders. | The same |
| `machines_that_want_a_module…` | A node reads only its own claim, and two compile. | The same |
| `a_large_file_starts_early…` | The job's profile is not saved before the restart, or is not opened within a second. | The same |
| `random_programs…` | It does not wait for records, and needs over 60 hits. | The same. Alone, it had 211. |
| `a_results_objects_outlive…` | It uses up its 200 probes before the catalog takes a pack again. | Alone, it used 32. |
| `a_node_that_is_told_to_stop…` | Leaders are rebalanced just before the signal. | Only with the rest |
| `why_counts_the_slots…`, `the_critical_path_is…` | The job takes 0.9 s to start, or its root queues when it wakes. | Only with the rest |
| `why_names_the_path…` | It sleeps 500 ms for a write that nothing awaits. | Only with the rest |

## Making the next failure cheap

`cargo xtask repeat` counts each test's failures. It reads nextest's JUnit report, since with `--stress-count` the exit code of 0.9.143 tells only of the last repeat.
A failing cluster test prints the fate of each attempt, and a failing run ends with each failure's message.
