# A finished child that had seen only a client's cancel ran again

**Found** by independent testing of de893528.

**How it showed.** `package` held two handles, and joined the one that a client had cancelled. Its parent cancelled the other and restarted, and `package` ran again.

**Cause.** One bit said that it had seen some cancel, but not which.

**Fix.** A task keeps the handles through which it has seen a cancel, and is renewed only with one of those. Besides, a lost node [no longer renews anything](../transcripts.md).

**Test.** `a_finished_sibling_that_has_seen_only_a_clients_cancel_is_kept`.

**Cost.** At most one id for each task handle in a spec.
