# A task's native command refused a relative mount path

**Found** by independent testing of the clients.

**How it showed.** `.mount(".", sources).current_dir("/src")` failed with "use an absolute path", though the manual says that such paths start at the working folder.

**Cause.** Only `kiln exec` resolved them.

**Fix.** The node resolves them.

**Test.** The guest `run_native` mounts at `.`, and every test of it would fail.
