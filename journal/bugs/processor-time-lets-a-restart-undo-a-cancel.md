# A restart undid the cancel of a parent that had read its processor time

**Found** by independent testing of [transcripts](../transcripts.md).

**How it showed.** A parent polled a child until `processor()` passed a budget, and cancelled it. After a restart the child ran again. So it did once the parent's readings had filled 3 MiB.

**Cause.** Such a parent's cancels were all renewed, since the next attempt might not repeat them.

**Fix.** They stand. The next attempt [drifts](../true-clock.md#cancels-that-follow-what-cannot-be-repeated) up to them.

**Test.** `a_restart_undoes_no_cancel_of_a_parent_that_goes_by_its_processor_time`, and `a_parent_whose_readings_had_no_room_repeats_its_cancel_and_hears_of_each_end_once`.

**Cost.** One more restart, for a parent that then does something else.

**Still open.** That parent's child starts again, and so does one whose cancel had no room in the transcript at all: `a_cancel_stands_though_the_transcript_is_full`.
