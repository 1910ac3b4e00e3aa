# A save during `kiln ninja deploy` deployed again, with the edit

**Found** by independent testing of builds. An earlier fix caused it.

**How it showed.** A source was saved while a console step ran. Kiln built the program again and ran the step a second time, with exit 0.

**Cause.** A build surveys again after each step on this machine. A step that was up to date at the start had no fate, so it was judged afresh, and `inherit` passed that on to followers that had ended.

**Fix.** The steps before one that runs here count as ended (`Build::used`). That left other ways to a second run: an input that is made again for an undeclared order, or that another target changes.
So `stale/once.rs` makes a step final once it has run here, if it is a console step, lacks an output, is a stamp or uses the network.

**What lost.** With that rule alone, a console step would miss an input that is made again, which `a_step_of_this_machine_follows_one_that_runs_again` forbids. So a console step that nothing follows now waits for the cluster's work.
Making every local step final would leave a local link stale after a compile that ran too soon. Such a step may still be rechecked, in a view that holds back its writes.

**Tests.** cli `a_source_that_changes_during_a_release_is_left_for_the_next_build`, and the `a_deployment_*` tests in `ninja/once.rs`.

**Cost.** Last console steps start later. A final step that could not wait stays stale until the next build, with a warning. The known issues have that.
