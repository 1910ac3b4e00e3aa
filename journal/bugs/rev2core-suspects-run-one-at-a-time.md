# After five crashes, innocent tasks ran one at a time, and `kiln why` blamed a timer

**Found** independently, in a test of [an earlier fix](k10-innocent-beside-killer.md), which caused it.

**How it showed.** Eighteen tasks of 10 s needed about 130 s on a healthy farm of 24 slots, and were piled on two of its three nodes.

**Cause.** A node tried one suspect at a time from the fifth crash on, and kept the others, which did not count as load.

**Fix.** Suspects run side by side. Only one that the next crash would fail is tried alone. Its node then offers no slots and hands every other
attempt back, so nothing queues behind it while another node is idle. A suspect that waits for its node to stay up is handed back after 30 s, and
`kiln why` says `stable_node`. It costs availability: after *nine* crashes that have counted, each such task takes a whole node until it ends, for up
to ten minutes, and that node's other tasks restart. So that many crashes under the same long tasks still make them run one to a node. `Start` and
`TaskView` changed.

**Test.** `suspects_run_side_by_side_once_their_node_has_stayed_up` in `crates/shard/tests/shard/suspects.rs`, and
`a_suspect_that_stands_by_is_not_said_to_wait_for_a_timer` in `crates/watch/src/why.rs`. Both failed with the fix switched off.
`tasks_under_which_nodes_keep_dying_run_one_at_a_time` required this bug, and is replaced by
`a_suspect_that_one_more_crash_would_fail_runs_beside_nothing`. The script holds, with its trigger and without.

**Second fix.** A last trial no longer takes the node or restarts anything. The node tells the ledger what runs beside the suspect, before that starts, and
[the ledger weighs it](k10-only-node-crashes-task-blamed.md). The scheduler also keeps a suspect from nodes that have restarted too lately, while another has a free slot.
A node still begins only one last trial at a time, for up to ten minutes, since suspects that always run together cannot be told apart.

`a_suspect_that_one_more_crash_would_fail_runs_beside_nothing` required the restarts. It is replaced by
`suspects_that_one_more_crash_would_fail_run_apart_and_cost_other_tasks_nothing`, and by a test that the suspect is not blamed for its neighbours. Both failed without the fix,
as did `a_suspect_goes_straight_to_a_node_that_has_been_up_for_long_enough`.
