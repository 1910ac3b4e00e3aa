# A paused writer named a tree that had lost a file
**Found** independently, at bdb6977.

**How it showed.** A node was paused while it stored a root's result. The job was deleted, and a file that the result borrowed was pruned. On waking the node named the tree, and a later job that was given it succeeded with an unreadable result.

**Cause.** Only the job kept what the tree borrowed, and nothing checked that it still did when the name was committed.

**Fix.** `Command::Name` carries [an epoch](k1-stalled-commit.md). A writer that borrows notes the epoch, and then has its job's leader confirm that the attempt is live. So the job still kept those objects in that epoch, and the name is refused once that is closed. Names in a holder's report, which has no epoch, count only in a pack that refers to no other and has lost nothing. An upload's name is dated too. It costs one read of the job's leader for each `persist` that borrows, beside the first commit.

**Test.** `a_writer_that_stalls_while_its_job_lets_go_of_a_file_names_no_tree_of_it` in `crates/store/tests/store/holds.rs`, and `a_report_names_nothing_that_may_have_lost_a_part` in `crates/catalog/src/tests.rs`. Both fail with the fix switched off. The script that showed it now holds, and so does its control.
