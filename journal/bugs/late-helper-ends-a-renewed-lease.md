# A helper that was held up ended a lease that had been renewed

**Found** by reading, after `a_command_lives_only_while_its_lease_is_renewed` had failed once at a load over 100. That failure's message was not kept, so this may not be its cause.

**How it showed.** With the helper stopped for longer than a lease, a command that was waiting to start ended as `LeaseEnded`, although its owner had renewed the lease in time.

**Cause.** The helper compared the clock with the end in the request, and did not read the renewals behind it. For a running command, it read only those that had come before its last `poll`.

**Fix.** One function ends a lease. It reads the clock first, and then every renewal that is waiting (`renewed` in `native/src/helper/watchdog.rs`). A command that is cancelled before the helper gets to it is no longer forked.

**Test.** `a_renewal_counts_though_the_helper_is_late_to_start_its_command`.
