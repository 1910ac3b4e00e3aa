# A Python task took what was not sent for absent

**Found** by independent testing of Python tasks. Part of it was a known issue.

**How it showed.** A task took its fallback, with no error, for a variable, an absolute path and an optional import that the user had. It found a folder beside its script empty after `mkdir(exist_ok=True)`.
It missed the file beside an input if another task had done the `glob`. And `kiln run` uploaded modules that a `.kilnignore` listed.

**Cause.** Only misses in two folders were checked, and a blob's origin lived in one task's memory.

**Fix.** [python-misses](../python-misses.md) has the rule. An ignored module stays at home, and a task that imports it fails.

**Tests.** `both_kinds_of_task_follow_sys_path_and_fail_if_they_miss_what_this_machine_has`, `a_native_task_cannot_miss_a_file_beside_its_input`, `an_async_task_cannot_miss_a_file_beside_its_script` and `only_the_python_that_a_script_may_import_is_read`.
