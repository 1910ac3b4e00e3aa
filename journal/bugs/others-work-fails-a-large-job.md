# An accepted job failed when other users filled the ledger's room, and that room was a sixteenth of the free space

**Found** independently, by reading the fixes for [the ledger's disk](core-ledger-outgrows-its-disk.md) and [a small build](others-jobs-fail-a-small-build.md).

**How it showed.** Once all users' jobs filled the room, the largest failed, although its user was within every limit. With the documented 2 GiB, two shards and a
full cache, a user got 130 MB, however large the disk was. With large disks, nothing bounded all users' work in a replica's memory.

**Cause.** The ledger could only take a spawn or a result, or fail its job. Each replica set aside room for a draft of its own, and for a log as long as its snapshot.
The cache, which grows to fill `disk_bytes`, counted as taken.

**Fix.** A job fails only at its own user's limit, and keeps the limit that it was accepted with. Otherwise the attempt that does not fit is taken away, and the
job's tasks are held until there is room. All users but the largest keep within the room less one user's limit, so the largest can always finish, and then the next.
A node writes one snapshot at a time, and sooner when its disk is short. The cache makes way for the ledger, and counts as its space. A shard's room is at most 16 GiB.

A byte of a user's limit now takes 3 bytes of space with one replica on a node and 4.6 with two, where it took 4 and 8. A job that waits loses the attempts that
did not fit. Its wait lasts as long as the jobs that have the room. A shard that is at its room writes up to 14 bytes of snapshot for each of log with one replica on
a node, and more with several. Speed was not measured. The formats change.

**Test.** `crates/ledger/src/tests/room.rs`, `crates/shard/tests/shard/room.rs`, `replicas_leave_room_for_one_draft_*` in `crates/consensus/src/storage/tests.rs`, and `the_cache_makes_way_*` in
`crates/disk/src/tests.rs`. Those that are new were seen to fail with the fix switched off. On three nodes with 1 GiB each, three users' jobs of 264 MB each
all succeeded. The cache's making way has not been run on a real node whose disk is short.

**Still open.** A node whose packs and archive leave only the documented 2 GiB gives a user about 230 MB. The 2 GiB of work cannot fit there, but up to twice as
much as now could if a snapshot did not write the whole state again. And a job still fails if something else fills the disks until live jobs have twice their room,
since the shard would otherwise stop. The guarantees state both as assumptions, and [the journal](../ledger-room.md) has the designs that were weighed.
