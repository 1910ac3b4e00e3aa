# Forcing one shard makes another's pins unreadable

**Found** by independent testing of the store, on real processes at de893528.

**How it showed.** Shard 0 was forced from a replica that was behind. Half of the pins that shard 1 still listed gave `unknown_object`, although no copy had been touched, and the farm was called healthy.

**Cause.** A pin is in its handle's shard, but a pack's entry and names are in the pack's. Nothing put those back.
Reading it showed worse. The collector took a pack that it did not know to refer to nothing, so it would delete the rest of a pinned tree. It also went on using its reading of the shard's clock, which had gone back.

**Fix.** The collector learns each shard's generation, and starts again when one changes (`store/leading/relist.rs`). It has every keeper report its copies to a forced shard, and then checks and names again each pinned object and job's output that lacks its name.
Until all keepers have reported, it deletes nothing while a needed pack is unlisted. What is really gone shows in `kiln status` and `kiln storage --abandoned`.

| Option | Why not |
|---|---|
| Do it in `force-recover` | The command can be interrupted, and holders that are cut off come back later. |
| Ask all nodes about any unlisted pack, forced or not | Under load there always are some, and a restored pack can refer for good to one that nobody needs. A dead node would then stop collection in any farm. |

**Test.** `a_pin_outlives_the_forcing_of_its_packs_shard_even_while_the_holders_are_down`. The store's simulation has no forcings.

**Cost.** A new call, and a field in the roster. A farm that has ever been forced scans its catalog a quarter more often, and may collect nothing until a dead keeper is removed. `kiln status` then says so.
