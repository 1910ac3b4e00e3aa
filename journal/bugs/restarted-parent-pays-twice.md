# A parent that was restarted between two children paid twice for what it gave them
**Found** independently.

**How it showed.** After one node's death, a job that wrote 40 MiB under a quota of 64 failed with `over_quota`.

**Cause.** The earlier children's specs named the first attempt's packs, and the later ones' the second's. Repeats were forgiven only if they were garbage.

**Fix.** They are also forgiven while a live job needs them, within [the same limits](eviction-for-another-user-fails-a-quota.md). Recounts now list the attempts whose packs live jobs need, so that shard 0 knows of them when a task starts again.

**Test.** `what_two_attempts_wrote_counts_once_even_if_a_live_job_needs_both` in `crates/store/tests/store/quotas.rs`.
It was seen to fail with the fix switched off. The script holds, and so does its control.
