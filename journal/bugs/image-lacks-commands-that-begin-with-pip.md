# An image lacked commands that begin with `pip`

**Found** by independent testing of Python's images.

**How it showed.** A task could not find `pipeline-export`, which its environment had.

**Cause.** pip's and Python's own commands were left out by the start of their names.

**Fix.** pip's commands are those that its `RECORD` lists, and the interpreter is matched by its whole name.

**Test.** `equal_environments_at_two_paths_give_one_image`, whose package has that command.
