# A parent was reused on the record of another run of its child

**Found** independently, at bdb6977.

**How it showed.** A cached child read one file in a first build and, once that result had been collected, another in a second. After an
edit to the second file, the build was reused whole and gave that file's old bytes.

**Cause.** Records and results were both kept under a task's reuse key, and nothing tied one to the other. The parent folded in the record
that it had found when it spawned the child, even if the child then ran afresh. In the same way, an equivalent task's key could lead to a
later run's result, and a large record could be replaced between its match and its fold.

**Fix.** A record carries a digest of its run's result: the value and the handles. Another task's result is taken only if it has that
digest. A parent folds in a record only if its digest is that of the result which it joined, and a record that it fetches again must have
the fingerprint that matched. Otherwise the child counts as having read its arguments whole. A digest was chosen over an id for each run, so
that equal tasks which both run and agree cost no miss. It costs 32 bytes a record and a spawn, and a hash of each such result. Where two
runs disagree, and the record of one is stored with the result of the other, equivalent tasks run again. Neither was measured.

**Test.** `a_parent_is_not_reused_on_the_record_of_another_run_of_its_child` in `crates/cli/tests/cluster/earlier_runs.rs`;
`a_parent_folds_in_only_the_record_of_the_result_that_it_joined` and `a_record_that_is_replaced_after_it_has_matched_is_not_folded_in` in
`crates/observation/src/tests.rs`; `another_tasks_result_is_taken_only_if_*` in `crates/node/src/reuse/mod.rs`. All were seen to fail with
the fix switched off. The script now holds, and so does its control.
