# A job that waited for disk space published what could never be fetched
**Found** independently, at bdb6977.

**How it showed.** A root's published tree was stored and named at once, while its result waited for room. The job succeeded, and `kiln get` of the tree said that the cluster does not hold it.

**Cause.** No job referred to the name yet, so the compactor pruned it. Renewals kept the records, but no names.

**Fix.** If storing a report has taken a quarter of a period and a new [epoch](k1-stalled-commit.md) has opened, all of it is persisted again (`prepare_report`). That writes nothing new, but holds, counts and names everything afresh. A report that is late all the same is refused.

**Test.** `what_a_job_published_while_its_result_waited_for_room_can_be_fetched` in `crates/cli/tests/cluster/holds.rs`. It fails with the fix switched off. The script that showed it now holds, and so does its control.
