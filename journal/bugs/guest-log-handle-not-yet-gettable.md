# `kiln get` refused the handle of a log that `kiln run --json` had just printed
**Found** independently, at bdb6977.

**How it showed.** It was `unknown_object` for the first few seconds, and for good if the log was small.

**Cause.** A job's log was stored as an inner result is, and named only with the next batch of reports.

**Fix.** A root's log of over 4 KiB is stored as an output, which costs a commit. Any other [is named when it is asked for](client-task-handles-not-gettable.md).

**Test.** `every_handle_that_a_job_shows_can_be_fetched_pinned_and_given_to_another_job` in `crates/cli/tests/cluster/holds.rs`. It fails with the search switched off. The script that showed it now holds, and so does its control.
