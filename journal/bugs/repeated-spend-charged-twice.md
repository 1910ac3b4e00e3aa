# A task's write was charged twice, and could fail with `over_quota`

**Found** by reading, while fixing [suspect-timed-pin-ends-early](suspect-timed-pin-ends-early.md).

**How it showed.** Only in the test: a write of 1 MiB under a quota of 1.5 MiB was refused.

**Cause.** `Spend` is retried when its reply is lost, and was charged each time until the next recount.

**Fix.** Each has a random id, and an account remembers its last 256.

**Test.** `a_task_s_write_is_charged_once_though_its_report_is_repeated` in `crates/store/tests/store/late_pins.rs`, which failed without the fix.

**Later.** A repeated `Upload` was taken for a further copy, and a late `BeginRecount` or `EndRecount` could put back older figures. Each `Upload` now has an id, and each recount
the number of its round. The tests are `a_repeated_upload_is_not_a_further_copy` and `a_late_recount_puts_back_no_older_figures` in `crates/catalog/src/accounts.rs`. They were seen to fail with the fix switched off.
