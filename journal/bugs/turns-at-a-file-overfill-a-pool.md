# Steps that took turns at a file overfilled their pool

**Found** by reading [the design](../step-views.md).

**How it showed.** Four steps of a pool of three ran at once.

**Cause.** The turn was a pool that replaced the step's own.

**Fix.** A step needs room in both.

**Test.** steps `steps_that_take_turns_at_a_file_stay_in_their_pool`.

**Still open.** The other difference that the design lists: after a failure, over 64 steps get only 2 s, as `a_running_step_may_finish` shows. The driver cannot tell which have started. No fix was tried.
