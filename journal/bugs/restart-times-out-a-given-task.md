# A restart timed out a task from the arguments that had ended in time

**Found** by independent testing of restarts.

**How it showed.** A parent raced a `Task` from its arguments against a timer, and its node came back after the deadline. It said that the task had timed out.

**Cause.** A returning parent's first wait let its spawns be answered, but not its watches.

**Fix.** That wait, and any poll, first lets the leader answer the attempt's watches.

**Test.** `the_poll_before_a_timeout_reports_a_task_from_the_arguments_that_has_ended`.

**Cost.** The first poll of a task from the arguments takes a round trip to the leader, without the slot.
