# A `String` argument lost its quotes, and a result its carriage returns

**Found** independently, at bdb6977.

**How it showed.** `"C:\temp\new"` reached the task with a tab in it, and `kiln run > table.csv` corrupted Windows line ends.

**Cause.** A word was read as JSON if it could be. Control characters were replaced whether or not standard output was a terminal.

**Fix.** Text and paths are taken as they are. Results and logs are changed only for a terminal.

**Test.** `text_reaches_a_task_and_a_pipe_unchanged` in `crates/cli/tests/cluster/values.rs`. It failed without the fix. The script holds, with its
trigger and without.
