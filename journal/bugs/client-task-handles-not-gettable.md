# `kiln get` refused the handles that `kiln tasks --handles` printed
**Found** independently, at bdb6977.

**How it showed.** The handle of a file that a task had been given out of a pinned folder was `unknown_object`.

**Cause.** An object is found by its handle only if it has a name in the catalog, and the files inside a tree have none.

**Fix.** When a handle has no name, the client asks the leaders of the user's latest jobs whether any task was given it, returned it or logged it (`NameInJob`). The leader's node verifies that copy and names it. `get`, `pin` and `submit` all do this. Naming everything at once would put a commit on the path of every task. It adds a call to the wire protocol, and a mistyped handle now costs a call for each of those jobs.

**Test.** `every_handle_that_a_job_shows_can_be_fetched_pinned_and_given_to_another_job` in `crates/cli/tests/cluster/holds.rs`. It fails with the search switched off. The script that showed it now holds, and so does its control.

At first only the latest 200 jobs were searched. [Now all are](rest-old-jobs-handles-not-gettable.md).
