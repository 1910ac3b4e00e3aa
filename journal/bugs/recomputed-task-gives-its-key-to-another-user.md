# A recomputed parent gave its random key to another user

**Found** by independent testing of reuse.

**How it showed.** Ada's cached parent joined a cached child that drew a key. Its blob was lost, so it was recomputed. Bob then ran the same job, and got Ada's key.

**Cause.** A task became private as each of its children ended. A recomputation joins its original's children, which had ended under another parent. Its result was stored with no owner.

**Fix.** `Job::settle_privacy` runs as any task ends, and looks at all that it could have joined: children, tasks in its arguments, and the original of a recomputation.
A stored result does not say how it was made, and a leaked key may since have gone into another user's own results. So no stored result of a task with `spawn` or `join` is reused from before format 14, and jobs that were live at the upgrade store none.

**Test.** `a_result_that_may_hold_a_private_childs_bytes_is_private_whichever_way_it_was_made`, `a_parents_result_of_format_13_is_never_reused_and_a_leafs_still_is` and `a_parent_that_began_before_format_14_leaves_no_result_for_reuse`.

**Cost.** Each cached parent runs once more after the upgrade. Its cached leaves are still reused.
