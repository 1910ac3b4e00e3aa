# Deadlines were missed on busy machines

**Found** by seeds [9006](../faults.md#seed-9006), [16103](../audit.md#checks-at-14b12ad), and [20102, 20104 and 20110](../audit.md#what-failed-on-the-way), at loads of 70 to 360.

**How it showed.** Restarts, cancels and small jobs were late.

**Cause.** Guests' threads have a low priority, which keeps leases alive. But such a thread must get a turn to stop, and a killed node's sockets close only once all its threads have exited.

A thread waits for about one tick of 4 ms, times its rivals' weight over its own. A niceness of 15 weighs a 28th of the usual, so beside 100 busy programs that is 11 s.

**Fix.** Guests are now 5 steps below their node, and the store's threads 3, where they were 15 and 10. The scripts give the guests' threads one processor, beside busy programs.
These are seconds, on a machine with a load of 100 to 300 besides. The columns for 10 and 3 are of an earlier release whose threads were given that niceness.

| Guests' niceness | 15 | 10 | **5** | 3 |
|---|---|---|---|---|
| A cancel's last stop, beside 100 | 13.1, 15.0 | 3.4 to 4.0 | **0.5 to 1.3**, in six runs | 0.6, 0.7 |
| A restart, beside 30 | 2.9 to 3.0 | | **0.6 to 1.9**, in six | |
| A restart, beside 100 | 2.6, 3.0 | 2.6 to 2.8 | 1.5 to 3.0; five of six were late | 1.2 to 2.5 |

**A wrong guess** was that 1,000 nodes on one machine need the large steps, to keep their leaders running. A cold `release` on `thousand` took 46.1 and 40.0 s with them, for seeds 70811 and 90431,
and 43.1 and 38.5 s without. The everyday p99s were 1,944 and 460 ms, against 455 and 561. Attempts for each task did not change.

| Not built | Why |
|---|---|
| Raise a guest's priority when it is stopped, or starved | It needs a privilege, and a killed node can raise nothing. |
| Free a stopped guest's slot without waiting for its thread | The trace would look right, and the memory would still be held. |
| A second process that shares the node's descriptors, and closes them when the main thread dies | It would make a restart prompt at any load. But it could outlive the node with its port and lock, and is in the way when native commands need the node's cgroup. |
| Suspect a silent node sooner | Busy machines are where healthy nodes are late. |

**Test.** `no_thread_waits_much_longer_for_a_processor_than_other_programs_do`. Both scripts found guests' threads by their niceness, and would now have found none. They go by name, and fail if there is none.

**Still open.** Beside 100 busy programs the restart is usually late, whatever the niceness. The likely cause is that the last thread to exit frees the process's memory before its sockets, which takes several turns.
The node is then taken for silent, so the delay ends at about 3 s. [The script](../../testing/known-bugs/other/k34-killed-node-restarts-late) now has 300, so that it fails every time: 2.9 to 3.4 s in four runs.
The seeds were not run again, so it is not shown that each had this cause, and nothing shows the small jobs.

## Checked independently

At f1f9ceeb a running node's control, session and ledger threads had niceness 0, its bulk threads 3 and its guests 5.
Beside 24 spinning tasks on 12 slots, a small job took 0.3 s, and no attempt was live 1 s after they were cancelled.
