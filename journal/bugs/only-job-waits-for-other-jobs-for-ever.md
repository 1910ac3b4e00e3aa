# A farm's only job waited for ever for the ledger's room, once its own results had filled the disks

**Found** independently, in the fix for [others' work](others-work-fails-a-large-job.md).

**How it showed.** The job was held with `ledger_space`, and `why` blamed other jobs.

**Cause.** Past nine eighths of the room nobody could grow, and only past twice the room did a job fail. A held job stayed between the two.

**Fix.** If live jobs alone leave the largest user no room, that user's waiting jobs fail after ten periods of archiving, as a write does on full disks. `why` says what it waits for.

**Test.** `a_job_does_not_wait_for_ever_for_room_that_the_disks_have_lost` in `crates/ledger/src/tests/room.rs`. It was not run without the fix.
The script waits only 30 s, so it was run with periods of a second, and then holds.
