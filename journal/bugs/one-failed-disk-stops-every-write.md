# One failed disk stops every write, if its node is all of the second rack

**Found** by independent testing of the store, on real processes at de893528.

**How it showed.** The only node of a rack got `EIO`. It stayed up, and puts failed after 60 s beside three sound machines.

**Cause.** Writers asked whether only one rack has room only after a refusal for being full. And a failed disk still reported its room.

**Fix.** A store now says when it refuses packs: it is closed, its disk has failed or hangs, or its last three writes failed for any reason. It then counts as having no room, and writers ask after any such refusal.

**Later.** Writes [stop again](../one-rule-for-durability.md) if that disk is the only one outside the first rack, until the operator drains it. Repair goes on.

**Test.** `a_rack_that_has_room_but_cannot_write_does_not_stop_repair`, and the simulation's mixed layouts.

**Cost.** A field in `Stats`. Meanwhile new data is in one rack, as while the other is down. Copies still never share a machine while a second keeper's is up, so a farm of two machines stores nothing until such a node is stopped.
