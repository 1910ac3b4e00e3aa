# A library's look at a variable or a system file went unnoticed

**Found** by independent testing of the Python layer. `ChainMap(os.environ, defaults)` gave the default for a variable that was set. Tasks also saw `USER=kiln`, a smaller table in `mimetypes`, and no font for `ImageFont.truetype("DejaVuSans.ttf")`.

**Cause.** A miss counted only if the user's own code made it, or quoted its name.

**Fix.** A read of a variable that is set at home fails the task whoever makes it, and so does a miss of a file by a package that the task has called. The user's name and the tables of `mimetypes` are sent. [python-misses](../python-misses.md#who-is-asking) has the exceptions.

**Test.** `both_kinds_of_task_follow_sys_path_and_fail_if_they_miss_what_this_machine_has`, and `a_task_has_the_users_name_and_media_types_and_a_locale_of_its_own`.
