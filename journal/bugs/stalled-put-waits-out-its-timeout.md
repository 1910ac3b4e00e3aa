# A put whose packs were collected while it was paused waited for its whole timeout before it said so

**Found** independently, as a lead, and reproduced at caaf656.

**How it showed.** It failed with the right error, but only after `--timeout`.

**Cause.** A pack that the catalog does not list may just not have been reported yet.

**Fix.** After about half a second the put asks the nodes that gave it receipts. If all are up and answer that they no longer have the pack, it fails at once.

A `pin` is unchanged. It holds its object when it finds it, so it too must be paused for longer than a hold. It then retries until its timeout, because a holder that lacks a pack
may be one that repair is replacing. That was not reproduced, and stays among the leads.

**Test.** `a_put_that_stalls_until_its_packs_are_collected_fails_at_once_and_blames_no_node` in `crates/store/tests/store/retention.rs`. It had a patience of 2 s, and now has 90 s, of which
it may use 20. It failed without the fix.
It no longer reaches the same verdict at the deadline, which remains for holders that do not answer.
