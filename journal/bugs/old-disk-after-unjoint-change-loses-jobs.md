# One old disk lost accepted jobs, after a shard of four had changed its voters with two of them away

**Found** independently, after f529d49 made fourth replicas the default.

**How it showed.** d died, and c just before the leader gave d up or replaced it. a and b went on accepting jobs. Then a got an old
disk, and c and d returned while b was paused. c was elected, and the jobs were gone.

**Cause.** The [recovery rule](../recovery.md) needs a majority of the old voters to hear of every change. openraft skips the joint
membership when old and new majorities must meet anyway, so a and b alone committed {a,b,c,d} to {a,b,c}. Then a, c and d all
believed in four voters, and did without the answer of b, the only witness.

**Fix.** `change_voters` appends the joint membership itself, for every removal and replacement. Growth from three to four [needed it too](old-disk-after-split-growth-loses-jobs.md). It costs one more entry, and availability: a shard that loses a second of its four
during a change now stops, as it would have a moment earlier, until one returns or [it is forced](forced-stale-half-drops-jobs.md).

**Test.** `an_old_disk_loses_nothing_after_a_fourth_replica_is_given_up_with_two_away` in `crates/consensus/tests/group/growing.rs`,
seen to fail without the fix.
The finder's scripts for the removal and for the swap lose nothing now: no job is accepted while two are away.
