# A recovery let in people and nodes whose revocation the folder had never heard of

**Found** by independent testing of restores. The revocation came from a copy of `operator.pem`, or the folder was rolled back, or the node was invited and revoked after the folder was copied.

**Cause.** Kiln tried to prove that the folder had every revocation, and ended only the nodes that it could name.

**Fix.** [It no longer tries](../revoked-stays-revoked.md#the-folder-proves-nothing).

**Tests.** `a_restore_keeps_out_the_people_and_nodes_of_whom_nothing_that_is_left_has_heard` and `a_forced_recovery_keeps_out_a_person_who_was_revoked_from_a_copy_of_the_folder`. The older tests in which credentials outlive a recovery now give `--keep-credentials`.
