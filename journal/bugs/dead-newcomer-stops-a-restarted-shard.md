# A newcomer that dies while it catches up stops a shard of three that restarts

**Found** by independent testing of a farm's operations.

**How it showed.** All three replicas came back from a power loss with their own disks, and elected nobody.

**Cause.** A restart needed every learner's answer, and only a leader can drop a learner.

**Fix.** A newcomer catches up under [a provisional membership](../sparing.md#a-newcomer), which costs one more entry. Test: `three_replicas_restart_beside_a_newcomer_that_died_while_it_caught_up`.
