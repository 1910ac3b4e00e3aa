# A quoted path in /usr failed every native Python task

**Found** by independent testing of the Python layer. A constant such as `"/usr/bin/env"` was enough, even if nothing used it.

**Cause.** The sandbox notes only a path's first missing name, and the C library misses `/usr` in every process. Any miss of `/usr` was taken for a miss of the quoted path.

**Fix.** The folders of quoted paths are now in the sandbox, empty, so it notes the whole path, and only a miss of that path or in a quoted folder counts. [python-misses](../python-misses.md#native-code-in-system-folders) has the options.

**Test.** `a_quoted_system_path_fails_only_the_task_that_misses_it`.
