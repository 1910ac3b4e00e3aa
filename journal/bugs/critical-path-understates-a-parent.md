# A critical path understated the computing of a parent that had waited for a slot

**Found** by reading, as [a race in a test](k42-races-in-cluster-tests.md).

**How it showed.** A root that held its slot for its last 50 ms was said to have computed for 12 to 24 ms, and to have queued for the rest, in three runs of five.

**Cause.** A parent's phases are known only as totals, which its time on the path is divided among. Each child's end wakes it, and it may then queue behind another child,
only to wait again. That queueing is on no path, but was in the total.

**Fix.** When another task's end wakes an attempt, its queueing since its last spawn is counted as waiting. So `kiln tasks` and traces show it as waiting too.

**Test.** `a_parent_that_queued_behind_its_children_has_all_its_computing_on_the_critical_path` in `crates/cli/tests/cluster/watching.rs`, whose job showed the bug on the program without the fix.
`queueing_that_delayed_no_spawn_*` in `crates/worker/src/slots/tests.rs` checks the sums.

**Second fix.** That still misplaced queueing before a spawn that was off the path, and all of a task's that joined one that it was given. Each spawn and result now carries its attempt's phases,
then and at its last wake, so each stretch of the path has its own. The first fix has gone, with its two tests of the sums, and `kiln tasks` shows queueing as queueing again.
It costs about 12 bytes a task. The tests are in `crates/watch/src/critical.rs`. Jobs of format 7 have only totals, and keep their error.
