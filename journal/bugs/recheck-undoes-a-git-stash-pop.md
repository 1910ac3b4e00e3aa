# A recheck on this machine undid the user's `git stash pop`

**Found** by independent testing of `kiln ninja`.

**How it showed.** The user popped a stash while a step ran `git describe`. Kiln wrote the file's older bytes over it, and named no copy of the newer.

**Cause.** Any guarded file that was unlinked or had an old date was blamed on the step. Git, `mv` and `rm` do the same.

**Fix.** `recheck/blame.rs` also wants something that ties the place to the step: it is in the build folder, or the step made it. A name in the command, a new folder or a rewritten neighbour counts only if Git's `HEAD` and logs have not changed meanwhile. A step that itself has Git write files is always blamed. Whatever is displaced is named.

**Test.** cli `what_the_user_does_during_a_recheck_to_a_file_that_is_not_the_steps_stays`, and for the opposite, `a_script_that_unpacks_over_an_edit_among_the_sources_has_it_put_back`.

**Wrong guess.** That a new index shows the user at work. `git describe --dirty` rewrites it too, so such a step's unpacking stood.

**Cost.** A script that unpacks a lone file over an edit among the sources now gets only a warning and a copy.

**Still open.** In the build folder, a user's removal still looks like the step's. Inotify does not say who wrote. Test: `a_file_that_the_user_removes_during_a_recheck_stays_away`.
