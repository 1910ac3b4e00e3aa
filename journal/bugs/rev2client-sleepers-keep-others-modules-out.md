# One user's sleeping guests kept another's program off an idle node

**Found** independently, in a test of [an earlier fix](revclient-loaded-modules-pass-node-memory.md), which caused it.

**How it showed.** Beside nine sleepers with modules of 98 MiB, a program of 40 MiB neither ran nor failed for 400 s.

**Cause.** A node's room for modules was first come, first served.

**Fix.** A load that finds no room takes it from the user who has most, if they have more than the loader then would. Their latest module is evicted,
and the attempts that hold it are handed back. The room is reserved first, so they cannot take it again meanwhile. It costs those attempts their work.
A module that two users run is counted for the one who loaded it, and both lose it.

**Test.** `a_user_who_has_less_takes_room_from_the_one_who_has_most_and_keeps_it` in `crates/sandbox/src/module/mapped.rs` failed with the eviction
switched off. It covers the choice; only the script showed the guests stopping. The script holds, with its trigger and without.

**Second fix.** That restarted guests on a node with gigabytes to spare. Modules now borrow what guests are not using of `memory_bytes`, and are evicted only when that runs out too, or
guests want it back, which is checked every 100 ms. So a guest whose module was let in by borrowing may be restarted later, where it would have waited.
`no_guest_loses_its_module_while_the_node_has_memory_to_spare`, in the same file, failed with the borrowing switched off.
