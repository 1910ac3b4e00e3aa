# A tree of many small blobs counts twice against its user's quota

**Found** independently. [An earlier fix](gatherer-of-small-blobs-cannot-be-recomputed.md) caused it.

**How it showed.** A tree of 10 MB, from a task that was limited to 16 MiB, failed with `over_quota` under a quota of 15 MB.

**Cause.** Small blobs that do not fit in their handles are charged in packs of their own, and again in the attempt's.

**Fix.** Nothing that leaves the attempt leads to those packs, so they count as garbage from the start, and go in [the pool for that](eviction-for-another-user-fails-a-quota.md). They are charged only for what passes the user's share of it,
which is an eighth of the room if nobody else uses it. So users can now take up to a quarter of the room beyond their quotas, all together, for as long as such tasks run and three periods more.

**Test.** `what_stands_in_for_an_attempts_memory_leaves_its_quota_to_its_result` in `crates/store/tests/store/quotas.rs`, and `all_users_temporary_writes_take_a_quarter_of_the_room_at_most` in `crates/catalog/src/accounts.rs`.
Each was seen to fail with its part of the fix switched off. The script holds, and so does its control.
