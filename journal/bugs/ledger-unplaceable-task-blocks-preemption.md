# One task that waited for a dead node stopped all of its user's jobs from preempting

**Found** independently, at bdb6977.

**How it showed.** On a full farm, a user's trivial job did not start in 45 s, because her older job waited for a label.

**Cause.** With no room, placement looked only at a user's first task, although that can fail for want of a suitable node as well as for its rank.

**Fix.** Placement goes on through the user's tasks, and moves its window, if a task of that rank could preempt on any node. That costs at most one
more fruitless search of the nodes in a round, unless such tasks wait. It was not measured.

**Test.** `a_task_that_no_node_suits_does_not_keep_its_users_others_from_preempting` in `crates/scheduler/src/tests/mod.rs`. Seen to fail on the code
before the fix. The script now holds, and so does its control.
