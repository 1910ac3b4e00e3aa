# Steps saw neither `__pycache__` nor Ninja's logs

**Found** by independent testing of `kiln ninja`.

**How it showed.** A folder that a step listed or copied lacked them, and a step that read `.ninja_log` found nothing.

**Cause.** They are not sent, and to miss them did not count.

**Fix.** `__pycache__` is sent as a folder with only what steps made. A step runs on the user's machine if it lists one that has more, looks for a file there without having found the module's source, or looks for a log.

**Test.** cli `a_step_finds_pythons_cache_and_only_an_import_does_without_its_files` and `a_step_can_read_ninjas_log`.

**Cost.** A step that walks a tree with Python's caches in it runs locally.

**Still open.** A listing of the build folder lacks the logs' names.
