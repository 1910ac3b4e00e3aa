# A crashed leader's late append, and one old disk, could lose a commit while a shard gave up its fourth replica

**Found** by reading [the rule for sparing](../sparing.md), which caused it. The model of changes confirmed it once it could delay an append. It has not been seen on real processes.

**How it showed.** A, B, C and D have committed the joint membership in which D leaves.

1. A sends the three new voters to C, and crashes before it has written them. That append is delayed.
2. A and B elect D. A acknowledges an entry of D's, and its disk goes back.
3. A spares D, since every answer has the joint membership and none comes from a leader. B then acknowledges that entry, and D commits it.
4. The append reaches C, which now needs only two votes of three. A gives it one, and the commit is lost.

**Cause.** The rule takes a membership that no answer has, and no leader can still append, for one that nobody will get. But a leader sent its entries while it was still writing them, so one could exist only in the network.

**Fix.** A leader sends a membership only once that is on its own disk. In step 3, A or its successor's log then shows it. If A's disk is the old one, A cannot also have helped D.

| Option | Why not |
|---|---|
| Spare nobody beside an odd set | [A restart beside a dead fourth](restart-beside-a-dead-fourth-stops-a-shard.md) would stop the shard again. |
| Wait until late messages must have arrived | Nothing bounds a delay. |
| Write every entry before it is sent | Each commit would wait for two fsyncs in turn. |

These were weighed by reasoning.

**Tests.** `no_follower_is_sent_new_voters_that_their_leader_could_forget` runs real replicas, and failed without the fix. `a_late_append_loses_nothing_if_its_sender_wrote_it_first` replays the history above in the model.
The search found it after 2,774,260 states. With the fix, all 3,308,535 states of four voters, one election, one restart and one old disk lose nothing. That search takes 20 s, so it runs with `--ignored`.
The model delays only an append that ends a joint membership.

**Cost.** Each of a change's five entries takes one more fsync, and commands behind it wait as long. If the leader's disk hangs just then, they wait until it is replaced. No format changes.
