# An upgrade reused a listing that lacked a file

**Found by** independent testing of upgrades.

**How it showed.** de893528 left [a file named like the table of hard links](file-named-like-the-table-is-dropped.md) out of a task's listing. After the fix and an upgrade, that task's wrong result was still reused.

**Cause.** The fix raised the version of native commands' keys, and not that of tasks' results.

**Fix.** The version in `node/reuse/entry.rs` is raised, and no result of format 10 is reused if its task was given a tree.

**Test.** `a_result_of_an_earlier_format_is_kept_only_if_*`.
