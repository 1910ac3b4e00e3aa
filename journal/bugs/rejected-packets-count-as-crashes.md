# A firewall that rejected a leader's packets ten times failed a task with `kills_nodes`

**Found** independently.

**How it showed.** A task's only node had been up for ten minutes, and never stopped. Its leader's packets were rejected for a second, ten times, and the task failed.

**Cause.** A refused probe is taken for a crash, which counts against the node's tasks. Nothing took that back when the same process joined again.

**Fix.** The roster keeps the tasks that a node's crash has counted against until it joins. If it is the same incarnation, their counts go down again. The ledger's format changed.
A false crash that follows nine real ones still fails the task, since the verdict comes at once.

**Test.** `a_crash_counts_against_no_task_if_the_same_process_comes_back` in `crates/ledger/src/tests/restarts.rs`. Seen to fail with the fix switched off. The script holds, and so does its control.
