# A node that could not list its packs took its store for empty

**Found** independently, at bdb6977.

**How it showed.** Nodes that started with the wrong permissions on `packs-v1` said nothing, and their objects stayed lost after those were mended.

**Cause.** The folder was listed once, and errors were dropped.

**Fix.** A folder or a segment that cannot be read is a problem in `kiln status`, and is tried again every `store.repair_delay_ms`. Segments' names now
start with a number for the run that wrote them, so that a late listing skips this run's. The archive and the cache still take a folder that they cannot list
for empty, which costs misses and leaves its space uncounted until a restart.

**Test.** `packs_that_cannot_be_listed_at_start_up_are_found_once_they_can` in `crates/disk/src/tests.rs`, which failed without the fix.
The script and its control now hold.
