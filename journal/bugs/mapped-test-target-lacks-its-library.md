# Under `--map-path`, CMake's `test` could not load a shared library

**Found** by independent testing of builds.

**How it showed.** After a build with `--map-path .::/src`, the `test` target failed, since the program's run path was `/src/b`.

**Cause.** A step that writes a mapped path runs again here once a step on this machine follows it. CMake's `test` declares no inputs.

**Fix.** A console step that makes no output follows all such steps that are up to date. Stale ones are left alone, since `ninja test` would not build them.

**Test.** cli `a_test_that_declares_nothing_finds_real_paths_under_map_path`.

**Cost.** Under `--map-path`, any such target links those programs here once.
