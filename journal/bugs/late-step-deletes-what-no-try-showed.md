# A step that fell back deleted what had been moved into its way

**Found** by independent testing of builds, whose first fix needed a try that reached the step's `rm`. If the try failed earlier, or the farm died, the step started late on the client and deleted the user's files.

**Fix.** Before a named step falls back, the project's files that have changed or moved since it was sent are copied into the build folder (`build/farm/safekeeping.rs`). A copy is kept, with a warning, if its original is different once the step has ended.

| Other option | Trouble |
|---|---|
| Fail the step if any file has changed | An editor's swap file or a `__pycache__` would fail the build. |
| Look only where the command points | `sh deploy.sh` points nowhere. |
| Put the file back | The user may have removed it. |
| Link it instead of copying | That changes its times, and does not outlast `>`. |

**Cost.** One walk of the project for each burst of named steps that come back after 0.1 s or more. Compiles pay nothing.

**Not covered.** Files outside the project, and in a build folder.

**Test.** `what_a_late_step_deletes_is_saved_if_it_was_moved_there_and_no_try_could_show_that`.
