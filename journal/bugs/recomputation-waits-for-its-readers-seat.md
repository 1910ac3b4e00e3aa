# A recomputation waited for ever for its own reader's seat

**Found** by independent testing of seats.

**How it showed.** A step kept the only seat while its child read an earlier step's lost output. That step needed a seat to be recomputed, so the job never ended.

**Cause.** The leader called a recomputation pending for as long as it had no outcome.

**Fix.** Once it has queued for 20 s, and the reader or an ancestor needs the same limit, it counts as impossible, and the job makes a fresh start. Lending it the seat was rejected, since two licensed tasks would then be alive.

**Test.** `a_recomputation_that_waits_for_its_readers_seat_gives_way_to_a_fresh_start`.
