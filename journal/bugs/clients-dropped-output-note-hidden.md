# The note that a task's printing was dropped was never shown

**Found** independently, at bdb6977.

**How it showed.** `kiln logs` printed nothing, and the failure report had no log.

**Cause.** Both skipped every task that lacked the `log` capability.

**Fix.** They read any log that has been stored. The nodes of such tasks are still not asked, so the note appears when the attempt ends by itself, and
not for one that is cancelled.

**Test.** `the_note_that_printing_was_dropped_is_shown` in `crates/cli/tests/cluster/guests.rs` failed with the fix switched off. The script holds,
with its trigger and without.
