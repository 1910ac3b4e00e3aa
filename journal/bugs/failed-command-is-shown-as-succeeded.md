# A command that exited with an error was shown as succeeded

**Found** by independent use of the page in a browser.

**How it showed.** A failed step of `kiln ninja` was green, and the compiler's message was nowhere. `kiln tasks --state failed` and
`kiln logs` missed it, and its `kiln rerun` exited with 0. A `kiln exec` that exited with 3 was a job that succeeded.

**Cause.** An exit code is part of a command's result, so that its parent can read it. Every report went by the ledger's status, which says
only that there is a result.

**Fix.** A leader reads the code out of the result as it lists a task, and puts it in `TaskView::error`. `task_word` calls such a task
failed, and its output is shown as its log. Joins are unchanged, so a parent that reads the code behaves as before.

| Option | Verdict |
|---|---|
| Fail the task in the ledger | Not tried. Parents would lose the code and the output, and replicas of two releases would disagree. |
| List it with the status `Failed` | Not tried. An earlier `kiln ninja` joins only the tasks that are listed as succeeded, so it would miss the step. |
| Have the client join every task | Not tried. It takes a call for each task. |
| Use the field for errors | Chosen. No format changes, and it holds for jobs that are already stored. |

A spec does not say whether its module is a command, so `failing_code` goes by the shapes of the arguments and the result. A function that
takes exactly a command's arguments and returns a failed command's result is shown as failed too.

A first version allowed only four or five arguments, and so missed native commands. It now uses the runner's own decoder.

**Tests.** `a_failed_step_is_shown_as_failed_with_its_message` and `a_program_that_exits_with_3_is_shown_as_failed_with_its_message`,
which use the commands and a browser.

**Cost.** A `grep` that finds nothing is listed as failed, though its parent succeeds. `kiln rerun` of it now fails. A list of jobs counts
a failed command only if it is the root, since the leader would have to read every task to count the others.
