# Suspected losses of data that cannot happen

Each was suspected by someone who read the code at de893528. These arguments come from reading it too, except where a run is named.

**`on_pin` commits the pin before its last checks.** Those checks are holds, which must come after the pin so that there is no gap. If one fails, the client is not told that it has pinned anything.
The pin may then stay, and name a copy that has gone in place of an earlier pin's. But the collector keeps a named copy for any pin whose own has lost its name (`Census::finish`), and the earlier one is named.

**Holds are timed by a clock that stops while a machine is suspended.** On the collector's machine that makes holds last longer. On any other, a stale hold is taken for fresh, but its reference carries its epoch,
and the shard refuses one from a closed epoch. No clock decides that (`HoldEpoch`).

**The cache and the ledger make their folders without checking the device.** After an unmount they would write to the disk below. The cache holds nothing that counts, and its folder does not change the device that packs are checked against.
A replica that is made there is on a real disk. Mounting over it is the return of an old or empty disk, after which it catches up before it votes.

**A pack of over 1,024 references blocks a drain.** The catalog would ignore it, but no node stores one: `Pack::verify` refuses it at the door.

**Repair is blind to room.** That was true, and is [fixed](diskless-rack-stops-all-repair.md).

**Two overlapping forcings choose different seeds.** That was true, and is [fixed](two-forcings-at-once-split-a-shard.md).

**A stand-in copy is read first after the original is back.** Both have the same handle, and every read is checked against it. If the stand-in is lost, the same read goes on to the original (`objects/read/mod.rs`).
An attempt that links into a stand-in holds it first (`Scratch::hold_stand_in`). So this costs at most one wait.

**Deep recomputations use up their waits or runs.** A recomputation begins only once every copy of an inner result is out of reach, and it deletes nothing. If it gives up, the reader is told that the object is lost, as the guarantees say.
A job's own result and pins never depend on one.

**Nothing brings back an upload whose three copies are all lost.** No task made it, so nothing can. A lost part of a reused result [is made again](lost-part-of-a-reused-result-fails-the-job.md).

**A guest forges a table of hard links.** It can. But a reader joins only names whose bytes are equal, and a table is hidden only if it has nothing but rows. The guest could have made real links to the same effect.

**A forcing that is overtaken by an election**, and **a copy of a local cluster that takes the original's place**, were [both](forcing-is-not-atomic.md) [fixed](copied-local-cluster-takes-over.md) before de893528, and only the guarantees still listed them.
Independent testing met neither in 36 forcings, two of which hit the race and were refused, and four copies. Their tests are `a_forcing_that_abandons_nobody_loses_nothing_if_the_others_elect_a_leader_meanwhile` and
`a_copy_that_has_run_at_the_originals_addresses_is_not_moved_either`.

## One that can: a small result in a farm of two racks

A result's value, unlike its objects, is only in its shard's log. With three replicas in two racks, the two that share a rack are a majority, and can commit it alone.
That is [fixed](pin-is-lost-with-the-larger-of-two-racks.md), and so is [a case with three racks](ledger-stays-in-one-rack-of-three.md).
