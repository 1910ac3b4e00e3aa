# Python tasks imported the wrong module, and could not start another Python

**Found** by independent testing of Python tasks and their client.

| How it showed | Cause | Fix |
|---|---|---|
| A folder that the script put first on `sys.path` lost to the script's own. | Kiln's finder came before `sys.path`, or replaced it. | The script's folder is an entry of `sys.path`, and so is WebAssembly's standard library. Python's own `PathFinder` decides. |
| `python -m`, a `spawn` pool and `importlib.metadata` failed the task for listing a folder. | Only the first process had the finder that lists nothing. | A `sitecustomize` gives it to each Python that the task starts. A scan for installed packages finds none in the project, without a listing. |
| Under `client.submit`, the standard `colorsys` hid the user's. | Only `kiln run` checked names. | The client refuses them too. |

Python's own finder for a folder was not an option, since it lists the folder, and then each new module would run every cached batch again.

**Tests.** `both_kinds_of_task_follow_sys_path_and_fail_if_they_miss_what_this_machine_has`, `other_pythons` in `native_tasks_get_their_arguments_and_give_their_outputs_as_in_plain_python`, and `the_client_and_the_test_host_give_the_same_answers`.
