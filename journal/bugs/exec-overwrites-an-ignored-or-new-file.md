# `kiln exec -o` overwrote an ignored or new file of a mounted folder

**Found** by independent testing of the clients.

**How it showed.** With `--dir .::/src -o .`, a program's `/settings.ini` replaced one that `.kilnignore` hid, and its `/notes.txt` one that the user saved meanwhile.

**Cause.** Whether a path was mounted was judged by the program's path, and not by the place on disk.

**Fix.** It goes by the place on disk. An earlier download may still be replaced there. See [the rule for replacing a file](../replacing-a-users-file.md).

**Test.** `a_file_that_the_program_was_not_shown_at_its_path_is_refused_or_saved_unless_kiln_wrote_it`.
