# The items of a Python batch shared System V memory

**Found** by independent testing of the Python layer. A segment that one item made was there for the next.

**Cause.** Segments, semaphores and queues outlive their process, and belong to the sandbox.

**Fix.** The runner asks the kernel for their numbers after each item. If one has changed, each later item gets its own sandbox, as after a write outside the scratch folders.

**Test.** `an_item_sees_nothing_that_another_changed`.
