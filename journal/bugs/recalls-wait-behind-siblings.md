# A parent took half a minute to join children that had all ended

**Found** independently. [A fix](late-child-fills-its-parents-memory.md) caused it.

**How it showed.** Joining 5,000 took 12 to 34 s, where it had taken milliseconds.

**Cause.** Each recall gave the parent's slot to a queued sibling.

**Fix.** It keeps the slot for 100 ms. Each recall is still one round trip to the leader.

**Test.** The script, which is in `testing/known-bugs/fixed/` at a632d0b4, since it compares times. Also `a_parent_that_recalls_outcomes_waits_behind_none_of_its_queued_children` in
`crates/shard/tests/shard/recalls.rs`, which was seen to fail with the fix switched off.
