# A job within its limit on names failed after a fault, because moved names counted twice

**Found** independently, at bdb6977.

**How it showed.** Children published 5 MB of names, whose holders were then killed. The root published them again, and the job failed with
`job_too_large`.

**Cause.** Every name that was ever accepted counted against the 8 MiB: also those that the root replaced, and those below children that a
restarted parent no longer wanted.

**Fix.** A root's name that replaces a staged one is not counted again. Names below an orphan do not count until an attempt reattaches to
it.

**Test.** `a_name_that_the_root_publishes_again_counts_once` and `only_the_names_that_a_job_could_show_count_against_its_limit` in
`crates/ledger/src/tests/restarts.rs`. Both were seen to fail with the fix switched off. The script now holds, and so does its control.

**Later.** The names that have moved go in the root's one report, which could be only 7 MiB. It may now be 9, and a command in the log 10.
`a_root_can_publish_again_all_the_names_that_a_job_may_have` shows that they fit. It was seen to fail with the old limit.
