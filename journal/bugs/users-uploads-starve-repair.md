# One user's uploads kept another's object from being repaired

**Found** independently, at bdb6977.

**How it showed.** On a busy machine, while one user sent 1,500 packs a second to one node each, another's pinned file had no third copy after 60 s.

**Cause.** Repair took a shard's short packs strictly by how few copies they had.

**Fix.** Writers take turns, and within a turn the fewest copies go first. A pack that is down to one copy may now wait for one of each other writer's.

**Test.** `one_user_s_shorter_packs_do_not_all_go_before_another_s` in `crates/store/src/leading/repair.rs`, which failed with the old order. The script shows the bug only on a busy machine.
Ported to the new pack ids, it had the third copy made after 22 s at a load average of 117.
