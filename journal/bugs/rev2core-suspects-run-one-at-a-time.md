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

**Still open.** After nine crashes a suspect still takes a whole node for up to ten minutes, and that node's other tasks restart.
