# `kiln exec -o` lost the times of folders and symlinks

**Found** while [files' times](exec-output-dates-everything-now.md) were fixed.

**How it showed.** After `mv`, `cp -a` or `touch`, a folder or a symlink was dated now, or not at all. Editing a file changed its folder's time.

**Cause.** Native results had no rows for symlinks. The writer dated only folders that were in the result's tree, and its own renames dated the rest. A plain `mv` saw one made-up time on all folders.

**Fix.** All of those, and the time of what WASI moved without opening it is read from its old path.

**Test.** `folders_and_symlinks_come_back_with_the_times_that_the_program_left`.

**Cost.** A line with `mv` and no compiler sees real times under `-o`, so `--cache` reuses it less. A folder that is moved beside a compile, or under `--times content`, is dated now.
