# A parked parent lost its licence seat

**Found** by independent testing of seats.

**How it showed.** A root with `--needs nightly` was parked while its children ran, and another user's job took the only seat.

**Cause.** A seat was good for one attempt, and parking ends the attempt.

**Fix.** A task that waits for others keeps its seat until it ends. If its attempt may still be running, the next one waits until that has surely stopped, so no more are alive than there are seats.

**Test.** `a_parked_parent_keeps_its_seat_and_goes_on_in_it` and `a_parent_that_loses_its_node_keeps_its_seat_and_restarts_once_its_last_attempt_has_stopped`.
