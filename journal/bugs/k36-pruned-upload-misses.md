# A cached result that was a file of its input missed once that upload had gone
**Found** independently. Its script showed it at 17a8669.

**How it showed.** The task ran again, although its new argument had the same file.

**Cause.** The result led only to the first upload's copy.

**Fix.** An object of a result that cannot be adopted is looked for in the new task's arguments. That adds up to a second to such a lookup.

**Test.** `a_result_that_is_a_file_of_its_argument_is_reused_from_a_later_upload` in `crates/cli/tests/cluster/quota_faults.rs`, which loses the first upload instead of waiting for its pruning. It was seen to fail with the fix switched off. The script now holds, and so does its control.

**Later.** A result that is a new tree, and links to a pruned file, missed too. It is now written again with links into the new arguments, which gives the same handle (`node/reuse/mend.rs`).
That must end within the same second, and a folder with hard links or over 16,384 entries still misses. The test is `a_new_tree_is_reused_after_the_upload_that_it_links_to_has_been_pruned`.

The script for it turned out to show another bug, and went on failing. Its upload was archived whole, and not pruned, and its job was deleted before any collector had seen it. With both put right, it failed before the fix and held after it.

That other bug has [since been fixed](deleted-job-defeats-reuse.md).
