# The test of Python's misses depended on where the checkout was

**Found** by CI in a fresh clone directly below `/work`. `both_kinds_of_task_follow_sys_path_and_fail_if_they_miss_what_this_machine_has` had passed in checkouts one folder deeper.

**Cause.** A task's working folder is `/work/_/_/0`, so the absolute path `/work/NAME/x` is also `../../../NAME/x`. Kiln judges both meanings. The test's working folder was three below `/work`,
where `NAME` exists and is not listed, so Kiln could not tell that the file was absent, and failed the task.

**Fix.** The test now runs from its own project's folder, and passes with the checkout at four different places. The needless refusal went later, when a task's folders got names that no machine uses, such as `/kiln-work`. `no_folder_of_the_users_is_taken_for_a_tasks_own` tests that.
