# A full file system could never free what was unused in its packs

**Found** independently, at bdb6977.

**How it showed.** Three stores' file systems were filled by puts. Twenty periods after half of a snapshot was released, nothing had come back.

**Cause.** Pruning and healing write the new copy before they erase the old, and nothing kept room for that on the file system.

**Fix.** Each store keeps a file as large as its largest pack (`disk/reserve.rs`), and takes no new pack unless it has. A replacement that finds the file system
full is written in that room. A failed rewrite is tried again after half a period, not at the next scrub. It costs up to 10 MiB a node, outside `disk_bytes`.
A program that takes the room in the moment that it is given up can still stall compaction until something else is freed.

**Test.** `only_a_replacement_is_written_while_no_room_can_be_kept_for_one` in `crates/disk/src/tests.rs`, which failed without the fix. It fills no real file system.
The script and its control now hold.
