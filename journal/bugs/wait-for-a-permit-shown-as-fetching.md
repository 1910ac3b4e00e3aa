# `kiln why` showed a wait for a permit as a wait for data

**Found by** the study of a busy farm, where jobs seemed to fetch for seconds from a store that was nearly idle.

**Cause.** An attempt that had its data but no valid permit gave up its slot with the same status as one that fetches. Released attempts report no times, so their cost showed only if one lay on the critical path.

**Fix.** That wait has a status of its own. While it lasts, `kiln why` says `permit`. Afterwards it is in no phase, so it falls under *commits* with the other time that is lost to the leader.
A sixth phase would have named it in finished jobs too, but phases are stored as five numbers in every ledger and archive. `kiln why` also counts a job's released attempts, and their time by the leader's clock.

**Tests:** `a_wait_for_a_permit_is_not_counted_as_a_wait_for_data` and `only_released_attempts_of_the_subtree_are_counted`.
