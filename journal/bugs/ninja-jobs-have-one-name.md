# All jobs of `kiln ninja` had the same name

**Found** by independent use of `kiln jobs` and the page.

**How it showed.** Builds of different folders and targets were all listed as `build(blob, tree, …`.

**Cause.** A job is shown as its call, and a build's first arguments are objects that had no names.

**Fix.** The plan is named for the end of the build folder's path and the targets. A submit already carries such names, and they are not part of any key.

**Test.** `a_builds_job_is_named_for_its_folder_and_targets`.
