# A parent that polls a `FuturesUnordered` in a loop with no `.await` never sees its children end

**Found** independently, at caaf656.

**How it showed.** A loop of `running.next().now_or_never()` and `time::sleep` ran on long after the child had ended.

**Cause.** The stream polls a task again only once it is woken, and only the executor wakes it. [A `Task` that is polled itself](clients-polled-task-never-ends.md) asks the host.

**Fix.** After `time::sleep`, a task that is joining others asks the host, as it does between reads. It keeps its slot for the sleep itself.

**Still open.** A loop that only computes calls nothing of the SDK's, and so still sees no end.

**Test.** `a_stream_that_is_polled_in_a_loop_sees_a_child_end` in `testing/guests/probes/src/rules.rs`. It failed before.
