# A lost result was not computed again while its readers filled the slots

**Found** independently, at bdb6977.

**How it showed.** With six readers on two slots, the recomputation waited 60 s while nothing computed.

**Cause.** Readers that wait for data count as load, so the node reported no room, and a job cannot preempt itself.

**Fix.** A recomputation is [overdue](ledger-restarted-parent-no-slot.md) after 1 s, and goes to a node where its job is, whose readers hold no slots.
The readers still count as load, or the node would be sent every other reader too.

**Test.** `a_recomputation_gets_a_node_whose_room_is_taken_by_its_readers` in `crates/shard/tests/shard/progress.rs`. Seen to fail on the code before
the fix. The script now holds, and so does its control.
