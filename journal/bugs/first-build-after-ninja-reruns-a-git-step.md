# The first build after Ninja ran `git reset` again

**Found** by independent testing of `kiln ninja`.

**How it showed.** With nothing changed, a step ran on this machine and reset an edited checkout.

**Cause.** A try on the cluster that stopped at `git` showed no side effects, which was taken as proof.

**Fix.** Only a try that succeeded and lacked no repository counts. If a step does run, an edit that it unlinks is put back.

**Test.** cli `a_step_that_gave_up_on_the_cluster_is_not_run_here_for_nothing`.

**Cost.** After plain Ninja, such a step is trusted until something that it is known to read changes.
