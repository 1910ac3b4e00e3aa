# One flipped bit in the reuse store aborted its node at every start

**Found** independently, under `ulimit -d`.

**Cause.** The database allocates by the count in a file's table of contents before it checks the sum. A failed allocation aborts, and no panic hook sees it.

**Fix.** The host counts the openings that never returned. After two in a row it discards the database, which other nodes refill. One would not do, since a kill at that moment would then cost the cache.

**Test.** `damage_that_aborts_the_process_as_it_opens_is_found_within_three_starts` in `crates/kv/src/host/database.rs`, which flips that bit.
