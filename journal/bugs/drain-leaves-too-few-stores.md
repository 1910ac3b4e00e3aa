# A drain that leaves one store, or too little room, never ends

**Found** by independent testing of the store, on real processes at de893528.

**How it showed.** With three nodes that store and two that do not, a drain of two stores was accepted, and every put failed. With four stores that were 80% full, a drain filled the other three and said only that it waited for packs.

**Cause.** The check counted steady nodes, and never compared bytes with room.

**Fix.** `drain` and `remove` refuse unless two [keepers](../keepers.md) stay, and `drain` unless those have room for the bytes that must move. One that stands still for 20 s names the nodes that are full.

**Test.** `a_drain_is_refused_if_too_few_stores_or_too_little_room_would_be_left`.

**Cost.** Garbage that has yet to be collected counts as bytes that must move.
