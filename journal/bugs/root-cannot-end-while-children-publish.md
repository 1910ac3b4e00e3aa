# A root could not end while children that it had not waited for kept publishing
**Found** independently, in the first fix of [suspect-unwaited-name-has-no-copy](suspect-unwaited-name-has-no-copy.md). It was in no release.

**How it showed.** A root returned after 100 of its 8,000 children. The job ended only when all had run, and the root ran up to three times.

**Cause.** The root confirmed the job's names again whenever they had changed, and nothing stopped its children from changing them.

**Fix.** A root that returns with children still open commits `Action::Return` before it asks for the names. While that attempt is live, a child that may publish is cancelled when it tries to end, as the root's end would have done a moment later. Cancelling them all at once would have met the limit on cancelled children in a wide job. Showing only the confirmed names would have hidden those of a child that succeeded.

**Test.** `children_that_end_after_their_root_has_returned_are_cancelled_and_do_not_hold_it_up` in `crates/ledger/src/tests/promises.rs`. It fails with the cancelling switched off. The script that showed it now holds, and so does its control.
