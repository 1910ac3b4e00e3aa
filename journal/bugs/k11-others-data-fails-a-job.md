# A job failed with `over_quota` for what another user stored while it ran
**Found** independently. Its script showed it at 17a8669.

**How it showed.** A job that fitted in its user's default quota was accepted, another user stored some data, and the job's write was refused, on disks that were under 80% full.

**Cause.** The default quota is half of what others leave, and was worked out anew at each write. Besides, a write that a recount had seen was charged again when its node reported it.

**Fix.** A job records its user's default quota when it is accepted, and its writes are held to no less. That cannot be absolute, since two such quotas add up to all the disks: it gives way once only an eighth of the room is left, so that greedy users still leave some. A submit now reads its user's account from shard 0, at most once a second for each user and leader, and waits up to 250 ms for that (not measured). Nodes and recounts now give the totals of a user's 256 largest attempts, so that shard 0 sees where they overlap.

**Test.** `a_job_does_not_fail_for_what_another_user_stores_after_it_was_accepted` in `crates/cli/tests/cluster/quota_faults.rs`, and `a_job_keeps_the_default_quota_that_it_was_accepted_under_while_the_disks_have_room` and `a_write_that_a_recount_has_seen_is_charged_once` in `crates/catalog/src/accounts.rs`. They were seen to fail with the fix switched off. The script now holds, and so does its control.

**Later.** An upload during a recount still counted twice. All of a user's uploads between two recounts are now tracked as one attempt, and each pack is reported with that attempt's run.
The test is `an_upload_is_charged_once_whenever_a_recount_begins` in `crates/store/tests/store/quotas.rs`, with the real collector. It replaces one that was expected to fail, whose recount was made by hand.
It was seen to fail with the fix switched off.
