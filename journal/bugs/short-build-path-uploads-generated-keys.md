# A short build path uploaded generated keys

**Found by** independent testing of uploads.

**How it showed.** A checkout with `FetchContent` that was built in `/build` sent `key.h`.

**Cause.** The `CMakeLists.txt` with the shortest path was taken for the top, so the build seemed to be in its sources.

**Fix.** The top is what CMake, Meson or Git recorded, and no longer bears on what a source is.

**Test.** `the_projects_files_are_read_at_the_top_that_the_generator_recorded_*`.
