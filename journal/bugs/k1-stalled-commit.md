# A job was accepted after its argument had been collected
**Found** independently, at bdb6977.

**How it showed.** With `store.hold_ms` at 2 s and a module's inspection stalled for 14 s, a submit committed long after it had held its argument. The job then failed. The documents had made this an assumption.

**Cause.** A hold lasts a period, and nothing checked at the commit that the period had not passed. The same was true of spawns, results, reused results, archived jobs and names.

**Fix.** Holds are dated by an *epoch* (`store/epochs.rs`). Before each scan, the collector or the compactor opens a new epoch on every shard, waits its period, and closes all earlier ones on every shard.
Whoever starts to use stored data notes the latest epoch that their node has heard of, then holds, and sends the epoch with the reference. A closing is an entry in the same log as the reference, so either the reference
commits first and the scan finds it, or it is refused. No clock is trusted. A refused submit is sent again and admitted afresh, a refused hit is looked up again, and a task whose spawn or result is refused runs again.
To make that rare, an attempt that has waited holds everything again just before it sends.

A pin needs no epoch while its records are held after it has committed. Checking the time on the leader would have covered submits, but not a node's events or names, which can be late by any amount.

It changes the wire and disk formats. Each node asks a shard for the epoch eight times a period, and each shard logs four more entries a period. An object that spans several packs is named by a second commit.
None of that was measured. A `store.hold_ms` that is shorter than a commit takes now stops progress, where it used to risk data.

**Test.** The three in `crates/shard/tests/shard/holds.rs`, and `a_name_is_refused_once_the_epoch_of_its_holds_has_been_closed` in `crates/catalog/src/tests.rs`. Each fails with the check switched off. No test covers the refusal of a reused result.
