# A recheck on this machine unpacked over edits

**Found** by reading the code of rechecks.

**How it showed.** A console step, or one that gave up on the cluster, unpacked again once its input had been rechecked. The user's edits were gone.

**Cause.** Only a complete try on the cluster could show what a step replaces.

**Fix.** The edits are [copied first](../ninja-rechecks.md#a-step-on-this-machine). If the step undoes one, it is put back and the build fails.

**Test.** cli `a_step_on_this_machine_unpacks_over_no_edit_until_its_output_is_removed`.

**Cost.** Two walks of the project for each batch of local rechecks, and a copy of each changed file.
