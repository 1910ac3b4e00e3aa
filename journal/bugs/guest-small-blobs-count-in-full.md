# A task that only held handles of small blobs was charged for all their bytes

**Found** independently, at bdb6977.

**How it showed.** Under 32 MiB, a task failed with 10,000 blobs of 4,000 bytes, and succeeded with blobs of 4,100.

**Cause.** A blob of up to 4 KiB is kept in its handle, and a guest can never give a handle up.

**Fix.** Such bytes count for the node, but not against the task's limit. Once they reach an eighth of that limit, further blobs that it makes or
joins are written to [packs of their own](gatherer-of-small-blobs-cannot-be-recomputed.md). Those count against its user's quota, and are read back before they are passed on; that time was
not measured. If the store refuses one, it is charged as before.

**Test.** `small_blobs_count_only_as_their_handles_and_can_still_be_read_and_returned` in `crates/cli/tests/cluster/guests.rs` failed with the fix
switched off. The script holds, with its trigger and without.
