# A cached result that was a file of its input missed once that upload had gone
**Found** independently. Its script showed it at 17a8669.

**How it showed.** The task ran again, although its new argument had the same file.

**Cause.** The result led only to the first upload's copy.

**Fix.** An object of a result that cannot be adopted is looked for in the new task's arguments. That adds up to a second to such a lookup.

**Test.** `a_result_that_is_a_file_of_its_argument_is_reused_from_a_later_upload` in `crates/cli/tests/cluster/quota_faults.rs`, which loses the first upload instead of waiting for its pruning. It was seen to fail with the fix switched off. The script now holds, and so does its control.

**Still open.** A result that is a new tree, and links to a pruned file, still misses.
`testing/known-bugs/other/pruned-upload-defeats-reuse` shows it. It was a test that was expected to fail, until one run in nine reused the result all the same, for a reason that is not known.
