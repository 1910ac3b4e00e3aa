# `retries` never retried a native Python task's exception

**Found** by independent testing of native Python tasks.

**Cause.** The setting went only to the command, and an exit code is no failure to the ledger.

**Fix.** The caller counts an item's tries, and spawns it again. Forking again inside the batch would be quicker, but the first try may have changed the item's inputs.

**Test.** `a_native_tasks_exception_or_crash_is_retried`.
