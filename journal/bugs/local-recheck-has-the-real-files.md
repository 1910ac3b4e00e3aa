# A recheck on this machine repeated a patch, removed a repository, or downloaded over an edit

**Found** by independent testing of `kiln ninja`.

**How it showed.** After a change to an undeclared input, or just after plain Ninja, a step on this machine did one of those, and the build exited 0.

**Cause.** The step ran on the real files, and Kiln guessed afterwards which copies to put back.

**Fix.** It [runs under overlays](../ninja-rechecks.md#confinement), and its result is sifted.

**Test.** cli `ninja::confined`, and `a_step_on_this_machine_repeats_no_patch_when_its_input_has_changed`.

**Cost.** Such a step has no terminal, and may run four times. Without user namespaces, a changed input fails the build.
