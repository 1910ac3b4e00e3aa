# A task's write was charged twice, and could fail with `over_quota`

**Found** by reading, while fixing [suspect-timed-pin-ends-early](suspect-timed-pin-ends-early.md).

**How it showed.** Only in the test: a write of 1 MiB under a quota of 1.5 MiB was refused.

**Cause.** `Spend` is retried when its reply is lost, and was charged each time until the next recount.

**Fix.** Each has a random id, and an account remembers its last 256.

**Test.** `a_task_s_write_is_charged_once_though_its_report_is_repeated` in `crates/store/tests/store/late_pins.rs`, which failed without the fix.

**Still open.** A repeated `Upload` is taken for a further copy, and a late `BeginRecount` or `EndRecount` can put back older figures. The next recount corrects each.
