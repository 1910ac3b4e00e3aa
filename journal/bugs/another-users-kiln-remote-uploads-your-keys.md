# Another user's `.kiln-remote` uploaded a project's keys

**Found by** independent testing of uploads.

**How it showed.** A project below a world-writable folder obeyed a stranger's `--upload=**` there.

**Cause.** The file was looked for in every folder above the build folder, whoever owned it.

**Fix.** It is read only at the project's top, and only if the user or root owns it. Otherwise a warning says so.

**Test.** `the_projects_files_are_read_at_the_top_that_the_generator_recorded_*`.
