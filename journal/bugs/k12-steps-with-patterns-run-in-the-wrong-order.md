# Steps with patterns ran in the wrong order

**Found** by independent testing of `kiln ninja` at de893528.

**How it showed.** Of two steps that only list one folder, one lacked the other's file in about half of the builds.

**Cause.** Nothing says which new name mattered to a step, so it was put after all their makers. The first such guess could never be taken back.

**Fix.** A step whose trial has another effect now goes behind those that follow it only on such a guess. If the true needs have no cycle, a step whose makers are right is not moved again. Moves are limited to 16 a step, since steps that each list the other's files have no right order.
The first version forgot a moved step's standing guesses, so it could wait for a step that was held for its file, and the build failed. Seed 1414 of `any_build_with_edges_left_out` showed that.

**Test.** steps `any_steps_that_find_each_other_s_files_only_by_patterns_end_in_the_right_order`.

**Cost.** Steps with no right order run several more times. A chain of more than 16 patterns may still end in the wrong order.
