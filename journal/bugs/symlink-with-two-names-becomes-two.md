# A symlink with two names became two symlinks

**Found** by independent testing of commands.

**How it showed.** After `put` and `get`, or `ln -P` in a step, each name had a link count of 1.

**Cause.** Only regular files got rows in the tables of hard links.

**Fix.** The scan, the download, both sandboxes and Ninja's writer treat a symlink like a file. Its target stands for its bytes, so that no table can join two that differ.

**Test.** `a_symlink_with_two_names_stays_one` and `a_symlink_that_a_step_gives_two_names_is_one_here`.

**Cost.** A folder that has such a symlink gets another handle.
