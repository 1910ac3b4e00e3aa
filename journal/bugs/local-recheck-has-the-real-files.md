# A recheck on this machine repeated a patch, removed a repository, or downloaded over an edit

**Found** by independent testing of `kiln ninja`.

**How it showed.** After a change to an undeclared input, or just after plain Ninja, a step on this machine did one of those, and the build exited 0.

**Cause.** The step ran on the real files, and Kiln guessed afterwards which copies to put back.

**Still open.** bd852391 ran the step under overlays, and sifted its result. That cured all three, but [caused worse bugs](../ninja-rechecks.md#why-it-lost), and was taken out.

For the download, `plan_here` takes the step's undeclared output for an input. One narrow fix was weighed on paper: a file that was born during the step's run is no input. But many editors save a new file, and another step may have made a real input at that time.

**Tests,** all expected to fail: cli `a_step_on_this_machine_repeats_no_patch_when_its_input_has_changed`, `a_repository_in_unpacked_sources_stays`, `a_step_that_gives_up_on_the_cluster_writes_over_no_edit_after_ninja` and `an_edit_is_in_its_place_while_the_step_that_removes_it_runs`.
