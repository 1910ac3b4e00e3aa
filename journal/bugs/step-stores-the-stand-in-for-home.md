# A step stored `/.kiln-home` in place of the home folder

**Found** by independent testing of `kiln ninja`.

**How it showed.** `~/sdk` in an external project's `CMAKE_ARGS` was stored as `/.kiln-home/sdk`.

**Cause.** A step's `HOME` is a stand-in. Lookups in it were followed, but its name was not.

**Fix.** A step that leaves that name, or that of the cache's stand-in, in a file or a symlink runs on the user's machine.

**Test.** cli `a_step_that_stores_the_path_of_home_stores_the_real_one`.

**Cost.** The client searches the outputs of all steps but compiles.

**Still open.** A path that a step compresses or encodes is not found.
