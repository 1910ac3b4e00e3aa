# An overdue task could be sent again and again to a node that kept handing it back

**Found** by reading, after [overdue tasks](ledger-restarted-parent-no-slot.md) were added.

**How it showed.** It was not seen on a cluster. A node that a suspect has to itself turns every other attempt away, for up to ten minutes.

**Cause.** A node where the task's job computes was preferred even if it had released the task's last two attempts.

**Fix.** Such a node comes last.

**Test.** `an_overdue_task_is_not_sent_back_to_a_node_that_keeps_releasing_it` in `crates/scheduler/src/tests/mod.rs`. Seen to fail without the fix.
