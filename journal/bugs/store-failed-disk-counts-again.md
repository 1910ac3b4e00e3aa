# A writer's report made a copy on a failed disk count again

**Found** independently, at bdb6977.

**How it showed.** A parent kept passing one blob to children. 35 s after a holder's fsyncs began to fail, no other copy had been made.

**Cause.** Each `persist` reported the holders of the pack's first receipts, and the catalog listed them as sound, which undid the holder's own withdrawal.

**Fix.** Another node's word is [hearsay](suspect-phantom-holder.md), and changes nothing that is listed. A withdrawal is now an ordinary numbered report, so no late one of the holder's own undoes it.
A child's arguments that were stored over a second ago get new receipts from their holders, and are copied at once if they are short. That costs such a batch of
spawns one round trip (not measured).

**Test.** `a_writer_s_report_does_not_make_a_damaged_copy_count_again` and `an_argument_gets_no_old_receipt_for_a_copy_that_no_longer_counts` in `crates/store/tests/store/late_copies.rs`, which failed without the fix.
The script and its control now hold. With the catalog's change alone, repair's copy took 33 s in one run and over the script's 35 s in another, since an idle repair looks only every 27 s.
