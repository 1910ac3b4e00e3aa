# Anyone could compute a task's random key

**Found by** independent testing of commands. The manual had called it an assumption.

**How it showed.** A WASI program drew the same 16 bytes on two clusters that shared nothing.

**Cause.** The seed was the task's reuse key or its id, and neither is secret.

**Fix.** The seed now includes [a secret of the job](../randomness.md#keys), which no client is shown. A job that was live through the upgrade keeps its old bytes, and nothing that drew them is recorded. No earlier result of a module that can draw is reused.

**Test.** `equal_tasks_on_two_clusters_draw_different_bytes`.

**Limit.** Until a node is upgraded, its tasks draw predictable bytes.
