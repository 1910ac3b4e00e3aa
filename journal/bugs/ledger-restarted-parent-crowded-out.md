# A restarted parent never got a slot if its children had woken and queued on every node

**Found** independently, at bdb6977.

**How it showed.** 120 children napped and then computed for ever on 6 slots. The root's node was killed, and the root stayed queued.

**Cause.** The rescue refused a node with as many attempts queued as slots. Once there, the parent could also have lost its slot to each woken child
in turn.

**Fix.** [Overdue tasks](ledger-restarted-parent-no-slot.md) are limited by a pause, not by a node's queue. On a node, a job's parents queue first,
from the root down, and a slot is never taken from a parent for a deeper task, except for a turn.

**Test.** `a_restarted_parent_gets_a_slot_however_many_of_its_children_have_woken` in `crates/shard/tests/shard/progress.rs`. Seen to fail on the code
before the fix. The script now holds, and so does its control.
