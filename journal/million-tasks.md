# A job of millions of tasks

**Problem.** A job could have exactly a million tasks, which is one full cook, and that took 2.2 to 2.9 GB on every replica. A change to one task during a snapshot
[copied them all](bugs/k27-huge-job-stalls-a-leader.md).

**The least possible.** What differs between two empty siblings is an id, an argument, a result and a few times: about 150 bytes. By the types' sizes a task took ten times that, in eight allocations.
The log since the last snapshot is in memory too, and was let grow as large as the snapshot, which is 0.7 KB a task.

| Option | Why not, or why |
|---|---|
| Box the rare fields, and share what siblings' specs have in common | By arithmetic it leaves about 0.8 KB a task, and changes a type that every crate uses. |
| Move finished tasks to the store | Every lookup of a live job's task could then wait or fail, and the ledger is pure. |
| Compress only pages whose tasks have all ended | Simpler, but a cook spawns everything at the start, and then nearly all of it waits. |
| **Keep tasks in pages of 32, and compress all but the 2,048 that were last unpacked** | Built. What is stored does not change, and a job of under 65,000 tasks is never packed. |

These were compared by reasoning. A packed page is unpacked by whatever reads it, so no rule of the ledger knows of this. What goes through a whole job would have unpacked it all, on the leader's thread.
So such scans keep nothing, and each page has a summary that answers three of them: which tasks no node suits any more, which ended lately, and how much the job has stored. The walk for a job's names now visits only the tasks above a name.

A large state's log now grows to 96 MiB and a quarter of the snapshot. That costs up to four times as much writing of snapshots.

**Measured.** One run of `bench/scale.py cook 1999`, which is 999,501 tasks beside 100 small jobs a second, on eight nodes and 32 quiet cores. It took 54 s, and every answer was right.
The leader's memory peaked at 1.66 GB and the followers' at 1.3, and the small jobs' p99 was 927 ms. So both targets, 1 GB and 250 ms, are missed. What holds the rest of the memory was not measured, and no larger job has been run.

**Still open.** Parking or evicting a parent unpacks all its children at once, and so does its first new child after a restart. Forgetting orphans decodes the whole job several times, in one command. A restart decodes the whole snapshot.

## Checked independently

A job of 200,401 tasks ran on six nodes, with one task in a hundred left waiting. Its leader was killed four times, once with its disk erased, and all nodes were restarted before and after its end.
Early tasks were joined and cancelled meanwhile. Each leader listed the same finished tasks, and the result and the published names were right.
So were those of a job of 150,301 tasks that 91f6ce3 began and this build finished. Neither is near the limit of four million.
