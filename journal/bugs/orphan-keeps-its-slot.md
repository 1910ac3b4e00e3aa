# An endless orphan kept its slot, and hung its job

**Found** by independent review of [lookalikes](../lookalikes.md).

**How it showed.** A retry gave a worker other arguments. The old worker kept a slot that the rest of the job needed.

**Cause.** Only a guess at which orphan a cancel was meant for could end it, and that had been patched twice.

**Fix.** If a wanted task is queued and none of its job has ended for 10 s, the job's orphans go to the back of the queue (`scheduler/orphans.rs`). The 10 s double while that does not help.

**Test.** `an_orphan_that_never_ends_gives_its_slot_to_a_task_that_is_wanted`.

**Cost.** An orphan that is put out loses its work. On a full farm it can take the slot back, and delay each later step by 10 s.
