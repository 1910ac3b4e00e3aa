# A new file above a checkout had its patch step wipe edits

**Found** by independent testing of `kiln ninja`.

**How it showed.** A new README at the project's top made an `ExternalProject` run `git reset --hard`.

**Cause.** On the cluster Git looks for a repository in every folder above, and those folders' times counted as changed inputs.

**Fix.** A folder's time is weak evidence, and what such a step missed is none.

**Test.** cli `a_step_that_gave_up_on_the_cluster_is_not_run_here_for_nothing`.

**Cost.** None.
