# Renaming a temporary file failed the step

**Found** by independent testing of `kiln ninja` at de893528.

**How it showed.** A generator that renames a file from `$TMPDIR` to its output failed with "Invalid cross-device link".

**Cause.** The sandbox mounts the temporary folder apart from the project.

**Fix.** A step that fails with those words runs on the user's machine. One that prints no such message still fails.

**Test.** cli `a_step_that_fails_to_link_across_the_sandboxs_mounts_runs_here`.

**Cost.** Such a step is not shared.
