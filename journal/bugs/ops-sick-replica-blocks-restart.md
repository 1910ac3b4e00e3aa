# After a power loss, one replica with an unwritable disk kept three sound ones from electing a leader

**Found** independently, at bdb6977.

**How it showed.** The old leader's log was one entry longer. The shard had no leader until that node was killed.

**Cause.** The others took its log's end as their floor. It could neither lead nor send that entry.

**Fix.** A replica that has been below its floor with no leader for ten seconds searches again, as if the replica with the longest log were
silent. The rule is the same, so a shard of four gets a floor from that, and a shard of three still needs `force-recover`, which `status`
now advises.

**Test.** `three_of_four_elect_a_leader_beside_one_that_answers_but_cannot_run` in `crates/consensus/tests/group/stuck.rs`. It failed
without the fix. The script and its control now hold.
