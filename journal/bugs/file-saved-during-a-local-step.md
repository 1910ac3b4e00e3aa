# A file that was saved during a local step was never noticed

**Found** by independent testing of `kiln ninja` at 79287ab4.

**How it showed.** A step read an undeclared `.env`, which the user saved as it ran. The next build had no work.

**Cause.** The files' states were recorded after the step had ended.

**Fix.** They are also read before it. A file that changed in between makes the step stale, unless the change looks like the step's own: the file was only added to, it changed during the last run too, or the step is a stamp step or edits other files. A save in those cases is still missed, since Linux does not tell an ordinary user which process wrote a file.

**Test.** cli `a_file_that_is_saved_while_a_step_runs_here_makes_that_stale`.

**Cost.** A local step that rewrites an existing unsent file may run once more.
