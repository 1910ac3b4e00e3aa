# Garbage that was no longer charged was still taken off a user's usage
**Found** while testing [another fix](failed-archiving-eats-the-quota.md). [The pool for garbage](eviction-for-another-user-fails-a-quota.md) made it worse, since any task can write temporary data.

**How it showed.** A user came to keep 8.2 MB under a quota of 7.5.

**Cause.** A recount listed an attempt with all its packs, even those that it was about to collect and did not charge for. For a period, that much of the user's other writes was then forgiven. A late report of such an attempt's total did the same.

**Fix.** Shard 0 tracks how much of each attempt is not in the usage, and forgives only the rest. Temporary data that a pin or a finished job has come to need is not forgiven either, which no test covers.

**Test.** `temporary_writes_that_have_just_been_collected_free_nothing_else` in `crates/store/tests/store/quotas.rs`, and `a_late_report_of_garbage_that_has_gone_frees_nothing_else` in `crates/catalog/src/accounts.rs`.
Both were seen to fail with the fix switched off.
