# A root's restart panicked the ledger, after a child that it had cancelled was forgotten

**Found** independently, by reading [how orphans are forgotten](../ledger-room.md#orphans). It was never released.

**How it showed.** A replaced child ended after its root had returned, which counts as that root's cancel. Another parent's restart made the job forget the child.
The root's next attempt then looked it up, and panicked. Every replica would have applied the same entry, and again after each restart.

**Cause.** The list of an attempt's cancels was taken to name only tasks that the job still has.

**Fix.** One that has gone is passed over. It had been replaced already.

**Also.** `JOB/NUMBER` for a forgotten task named the next one that was left. On real processes, `kiln join JOB/3` gave the result of task 401, and `kiln cancel` would have cancelled that. It is now refused.
`kiln why` named a missed task by its position, so after forgetting its example was another task's number. It now uses the index.

**Tests.** `a_root_starts_again_after_a_child_that_its_return_cancelled_has_been_forgotten` in `crates/ledger/src/tests/orphans.rs`, and `a_number_names_no_other_task_*` in `crates/cli/tests/cluster/watching.rs`.
