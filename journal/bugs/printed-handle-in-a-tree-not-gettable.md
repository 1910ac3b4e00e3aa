# `kiln get` does not find the handle that a task printed for a file inside a tree

**Found** independently, as a lead.

**How it showed.** It fails with `unknown_object`, although the tree is stored.

**Cause.** A file inside a tree has no name in the catalog. [The search of the user's jobs](client-task-handles-not-gettable.md) finds only what a task was given or returned.

**Fix.** `kiln get --in JOB` walks that job's trees. Without a job it would take a walk of every tree of every job, for each mistyped handle too.

**Test.** `a_file_inside_a_tree_can_be_fetched_by_the_handle_that_a_task_would_print` in `crates/cli/tests/cluster/handles.rs`.
