# Plain Ninja unpacked over edits after an unfinished recheck

**Found** by reading the code of rechecks.

**How it showed.** A build ended between a recheck and the step that unpacks its output. Plain Ninja then ran that step in full.

**Cause.** Ninja saw the new times that the recheck had left.

**Fix.** A build that leaves such a step behind puts the old times back, and the next one renews them.

**Test.** cli `what_follows_a_recheck_is_only_rechecked_in_later_builds_too`.

**Still open.** A killed build cannot put them back: `ninja_keeps_an_edit_after_a_build_that_was_killed`. Two fixes were weighed on paper. With the old times from the start, a follower that runs `make` would skip the new bytes. With followers dated in the future, Ninja would miss real edits.

**A recheck on this machine that fails or is interrupted** left its outputs changed or removed, so Ninja ran it in full. They are now copied first, and put back with their times and their entries in the log. Test: `ninja_keeps_an_edit_after_a_recheck_here_that_failed_or_was_interrupted`.

**After a kill during such a step,** the next build does the same from a list beside the copies. Test: `the_next_build_puts_back_what_a_killed_recheck_has_undone`.
A first version put back every file that was gone or had an old date, and so undid a later `mv` or `git checkout`. Now the place must be the step's, and must have changed within about the step's duration. Other copies are only named. Test: `what_is_saved_after_a_killed_recheck_stays`.

Until that build the edit is away, and plain Ninja may run the step: `an_edit_is_in_its_place_while_the_step_that_removes_it_runs`. Only [the view that lost](../ninja-rechecks.md#why-it-lost) cured that.
