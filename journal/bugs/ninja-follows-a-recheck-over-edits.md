# Plain Ninja unpacked over edits after an unfinished recheck

**Found** by reading the code of rechecks.

**How it showed.** A build ended between a recheck and the step that unpacks its output. Plain Ninja then ran that step in full.

**Cause.** Ninja saw the new times that the recheck had left.

**Fix.** A build that leaves such a step behind puts the old times back, and the next one renews them.

**Test.** cli `what_follows_a_recheck_is_only_rechecked_in_later_builds_too`.

**Still open.** A killed build cannot put them back: `ninja_keeps_an_edit_after_a_build_that_was_killed`. Two fixes were weighed on paper. With the old times from the start, a follower that runs `make` would skip the new bytes. With followers dated in the future, Ninja would miss real edits.

Ctrl-C during a recheck on this machine removes the outputs that the step has touched, so Ninja runs it in full. A warning names copies of the edits. Test: `an_edit_is_in_its_place_while_the_step_that_removes_it_runs`. Only [the view that lost](../ninja-rechecks.md#why-it-lost) cured that.
