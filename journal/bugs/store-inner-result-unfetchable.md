# A joined inner result could not be fetched
**Found** independently, at bdb6977.

**How it showed.** A task below the root returned a file of a tree that it was given. `kiln get` of the handle that `kiln join` printed was `unknown_object`.

**Cause.** An inner result had a name only if its own task had written it, and then only some seconds later.

**Fix.** [It is named when it is asked for](client-task-handles-not-gettable.md).

**Test.** `every_handle_that_a_job_shows_can_be_fetched_pinned_and_given_to_another_job` in `crates/cli/tests/cluster/holds.rs`. It fails with the search switched off. It asks for arguments and logs, which the same search finds. The script that showed it now holds, and so does its control.

At first only the latest 200 jobs were searched. [Now all are](rest-old-jobs-handles-not-gettable.md).
