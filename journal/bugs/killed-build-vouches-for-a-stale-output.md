# A killed build told Ninja that a stale output was fresh

**Found** by independent testing of `kiln ninja` at de893528.

**How it showed.** A source was saved while its step ran, and Kiln was later killed. Ninja then linked the old object. An input that was dated in the future hid later edits in the same way.

**Cause.** The log had the inputs' times as they were when the result arrived, and was corrected only after the job.

**Fix.** `vouched_ns` never gives a time as late as that of an input which was saved after the folders were sent. A local step is withdrawn from the log before it starts.

**Test.** cli `a_killed_build_has_not_vouched_for_a_source_that_was_saved_as_its_step_ran` and `an_input_that_was_dated_in_the_future_hides_no_later_edit_from_ninja`.

**Cost.** A step with an input that its own job made has its inputs' times read once more.
