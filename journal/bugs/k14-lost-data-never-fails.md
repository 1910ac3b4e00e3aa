# A task whose data was lost for good never ended, if each attempt started a new child

**Found** by reading, at bdb6977.

**How it showed.** It was not seen in a run.

**Cause.** Any new child, and any child's end, counted as progress, which cleared the task's counts of misses and of crashes.

**Fix.** A [doubtful](ledger-steady-parent-blamed.md) child counts as progress only once a later attempt has reattached to it.

**Test.** `children_that_no_later_attempt_wants_are_no_progress` in `crates/ledger/src/tests/restarts.rs`. It was seen to fail with the fix
switched off.
