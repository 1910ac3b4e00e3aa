# A key ran a restored job again in a cluster with more shards

**Found** by independent testing of backups, at f5ca8c1d.

**How it showed.** After a restore from two shards into eight, six keys of eight started a second job, though the first was kept and pinned.

**Cause.** A job's id is drawn so that it falls in its key's shard. With another number of shards the two part, and the restore dropped the key.

**Fix.** The key's shard records which job the key names. It answers a submit with that id, and the client submits again under it, or frees the key if the job has gone. This costs such a submit two more calls.

**Test.** `a_key_finds_its_restored_job_among_more_shards_until_that_is_deleted` in `crates/cli/tests/cluster/team/restores.rs`.
