# Uploads fill the disk and stop the ledger

**Found** by independent testing of the store, on real processes at de893528.

**How it showed.** `disk_bytes` was more than the file systems had. Puts took their last byte, the logs could not grow, and so the unpins that would have made room failed.

**Cause.** A pack was admitted by `disk_bytes` alone. Only the cache made way for the ledger.

**Fix.** On a file system that has a ledger, no new pack may take the room for one replica's snapshot and 64 MiB more, or a sixteenth of a small one. That covers uploads, results, repair and the archive, which share one figure for room.
To leave all that the cache leaves, which is twice the ledger, would refuse the very packs that let a large ledger shrink.

**Test.** `a_new_pack_is_refused_the_room_that_is_left_for_the_ledger`. `testing/known-bugs/fixed/puts-fill-the-disk-and-stop-the-ledger` at a632d0b4 runs whole nodes.

**Cost.** That room, and one `statvfs` for each batch of packs. Another program can still fill the disk.
