# A name from below a failed task replaced a good one

**Found** by independent testing of de893528.

**How it showed.** A child published a name, and its parent then failed. The root caught that and succeeded. The job's output was that child's, and not the one that an earlier, successful step had published.

**Cause.** A later child's names always won, whatever had happened above them.

**Fix.** Names from below a failed task are taken last, on a cluster and in the test host. They still show if nothing else has that name, since they are promised to.

**Test.** `a_name_from_below_a_failed_task_shows_but_replaces_no_other`.
