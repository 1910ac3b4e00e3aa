# A recheck on this machine repeated a patch, removed a repository, or downloaded over an edit

**Found** by independent testing of `kiln ninja`.

**How it showed.** After a change to an undeclared input, or just after plain Ninja, a step on this machine did one of those, and the build exited 0.

**Cause.** The step ran on the real files, and Kiln guessed afterwards which copies to put back.

**Fix.** bd852391 ran the step under overlays, which [caused worse bugs](../ninja-rechecks.md#why-it-lost). Two of the three are now put back from copies instead, and the build fails:

- A repository, if it is in a folder that was created while the step ran, and has changed since.
- A file that the step names, if it was created while the step ran and changes again during the recheck.

**Wrong guesses.** A first version did both more widely, and independent testing found that worse than the bugs.

| It put back | What happened |
|---|---|
| Any named file that the step had not read on the cluster | `cp` looks at its target, so that counted as read, and the edit was lost as before. |
| Any named file, until Kiln had seen the step run | An editor's save of a file that the step only reads was reverted. |
| Any repository that is younger than the step's run | A user's new clone was swapped for the old one. |
| Only what was created in a run that succeeded | What was put back was newer, so the second build lost it. Failed runs are now remembered too. |
| A file that two build folders make | Each build failed. A file that is older than a neighbouring build folder's log is now only saved. Folders that are further apart still fail (`testing/known-bugs/progress/distant-build-folders-refuse-a-shared-generated-file` at 11528eeb). |

A folder that was made within milliseconds of the step's start also passes for the step's own. Two of the new tests failed for that, so they let their sources age. The older tests still have no pause.

**Cost.** Such a repository is copied before each recheck. The download fails the build until the stamp is touched or removed.

**Still open.** A change in place is repeated. A line that a patch appends looks like one in a log of deployments, and only a second run could tell `sed -i` from a generator. Nothing but the overlays was built for that.

**Tests.** cli `a_repository_in_unpacked_sources_stays` and `a_step_that_gives_up_on_the_cluster_writes_over_no_edit_after_ninja`. Expected to fail: `a_step_on_this_machine_repeats_no_patch_when_its_input_has_changed`.
