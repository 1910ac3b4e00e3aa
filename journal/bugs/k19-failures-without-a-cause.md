# Four failures whose causes were never found

**Found** in earlier runs. None gave a wrong answer.

| How it showed | What has been tried |
|---|---|
| [Finished tasks ran again](../audit.md#what-failed-on-the-way) just after a cut healed. | Cuts of 0.1 to 2.9 s, in memory. Each gave the same symptom: see below. |
| [`child_flood` hung once](../box.md). | Sixty tries did not repeat it. A parent that woke behind its own children, which may be why, is fixed. |
| [5,885 tasks first started on a later attempt](../separate-machines.md), and none twice. | Nothing, since it took a farm of separate machines. A task that a full node hands back unstarted uses up an attempt's number, which would look like this. |
| [`equal_tasks_that_are_wanted…` failed once](../same-verdict.md#every-failure-and-its-cause). | It did not recur in 428 runs. [A stalled leader](k36-equal-tasks-rerun-after-stall.md) would explain it. |

**Still open.** If a cut leaves a session's connections silent after it has healed, as TCP's backoff can, a task that finishes then is run again, since its node is taken for lost before it offers the result anew.
`a_task_that_finishes_just_after_a_cut_has_healed_is_not_run_again` in `crates/shard/tests/shard/links.rs` shows that, and is expected to fail. It is not shown that the real runs had this cause.
The second and third rows could not be shown, and have no test.
