# `kiln get` never finds a new leader

**Found** by independent testing under load, on real processes at de893528.

**How it showed.** A shard changed its leader as a get began. The get waited for its whole `--timeout` on a working cluster.

**Cause.** One call had the mutex for searching for leaders, and its future was not polled while its task waited for another call, which needed a search.

**Fix.** That loop had already gone, with a rewrite of how handles are resolved. But any buffered stream of calls could do the same. So the mutex is now a turn that lapses (`net/turns.rs`).
So are three more that a caller held while it asked a shared question: the recent roster, the last rack with room, and a shard's hosts for reuse.
Dials, detours, batches and fetches of records run in tasks of their own, and cannot be stalled so. Semaphores that bound work were left, since a stalled future has only its own share.

**Test.** `a_search_that_nobody_polls_does_not_keep_others_from_finding_the_leader`. The other three have only the test of a turn.
