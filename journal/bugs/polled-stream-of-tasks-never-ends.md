# A parent that polls a `FuturesUnordered` in a loop with no `.await` never sees its children end

**Found** independently, at caaf656.

**How it showed.** A loop of `running.next().now_or_never()` and `time::sleep` ran on long after the child had ended.

**Cause.** The stream polls a task again only once it is woken, and only the executor wakes it. [A `Task` that is polled itself](clients-polled-task-never-ends.md) asks the host.

**Fix.** After `time::sleep`, a task that is joining others asks the host, as it does between reads. It keeps its slot for the sleep itself.

**Still open.** A loop that only computes calls nothing of the SDK's, and so still sees no end. `a_stream_that_is_polled_in_a_loop_that_only_computes_sees_a_child_end` is expected to fail. Two cures were weighed, and neither was built.

- A pending `Task` could wake itself at once, so that the stream polls it again. But it cannot tell such a loop from an `.await`. Every parent would then spin, and keep its slot, while it waits.
- The host could interrupt the guest to wake it. But a guest has one thread, which may be inside the stream's own code just then.

**Test.** `a_stream_that_is_polled_in_a_loop_sees_a_child_end` in `testing/guests/probes/src/rules.rs`. It failed before.
