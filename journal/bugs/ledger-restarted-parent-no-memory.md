# A restarted parent never ran again if its own children filled the nodes' memory

**Found** independently, at bdb6977.

**How it showed.** A root of 60 MiB lost its node while its endless children filled the other. It had 800 attempts in 60 s.

**Cause.** Until it had spawned again it counted as its user's youngest leaf, and so was always the victim.

**Fix.** A parent with open children counts as one from the start. The oldest parent at each depth is spared, and at the hard limit all leaves but one
go before any parent. If a parent and its one child do not fit together, the parent gets
[turns](k20-large-task-starves.md), for which the child is evicted. A child that does end may so be run several times.

**Test.** `a_restarted_parent_gets_memory_from_its_endless_children` and `a_parent_acts_on_its_timer_even_if_it_and_its_child_do_not_fit_together` in
`crates/shard/tests/shard/progress.rs`. Seen to fail on the code before the fix. The script now holds, and so does its control.

**Leaves.** A restarted leaf could still be kept from memory by endless siblings, whose parent waited for it. The ledger now notes that a task is *displaced* when it loses
an attempt to a fault or a retry. If it then finds no room for about two minutes, it becomes its user's oldest leaf on a node, so their newest are evicted for it. That costs
them their work, and they are [displaced in turn](reinstated-task-evicts-the-one-its-job-needs.md). There are two new attempt events. `a_restarted_leaf_gets_memory_from_its_endless_siblings` was expected to fail, and passes.
