# A new user's first write on each node waited for shard 0

**Found** by a busy run on 6,000 nodes.

**How it showed.** The median everyday job spent 23 s storing, on a nearly empty store. With shard 0 stopped, new users' jobs in other shards did not end.

**Cause.** Only users with an account had allowances, so the others' writes were commits in shard 0. Tasks' packs, claims and reuse needed it too.

**Fix.** [Everyone has an allowance, and the rest avoids shard 0](../shard-0-off-the-path.md).

**Test.** `new_users_jobs_store_their_results_while_shard_0_stands_still` in `crates/cli/tests/cluster/first_shard.rs`.
