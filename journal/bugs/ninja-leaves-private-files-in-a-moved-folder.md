# A step that moves, removes or lists a folder passes over its private files

**Found** independently, at f6924c37.

**How it showed.** The build folder has `d/f` and `d/t.key`. After the step `mv d e; :>a`, `f` is in `e` and `t.key` is still in `d`. After `rm -rf d; mkdir d; :>a`, `t.key` remains.
And `cat ../t.* >a` leaves out a `../t.key`. Each build warns, as the manual says, but succeeds with other files than Ninja leaves.

**Cause.** A failed lookup of something unsent sends the step back to this machine. A listing that lacks it gives only a warning.

**Fixed** by [one rule for lookups and listings](../ninja-unsent.md). The test is `a_step_that_moves_removes_or_lists_a_folder_takes_in_all_of_it`.
