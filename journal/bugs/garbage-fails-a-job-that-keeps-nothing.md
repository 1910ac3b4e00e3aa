# Garbage fails a job that keeps nothing

**Found** by independent testing of quotas, at f8065c21. de893528 has it too.

**How it showed.** Under a quota of 30 MiB, 24 tasks each wrote and dropped 20 MB. With `store.hold_ms=10000`, the job failed with `over_quota` after 72 s. With 16 tasks it succeeded.

**Cause,** from reading. `check_patience` refuses a write that has waited for six periods, though its siblings keep finishing. Writers are not admitted in order.

**Still open.** No fix has been tried. Counting the periods from the user's last admitted write would end this, but would let one writer starve.

**Test.** `testing/known-bugs/progress/garbage-fails-a-job-that-keeps-nothing` is expected to fail.
