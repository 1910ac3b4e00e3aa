# A copy of a local cluster, given other ports, takes the original's place

**Found** independently, on real processes, after [moving was redesigned](../membership.md#moving).

**How it showed.** A stopped cluster's folder was copied, the copy's addresses were edited, and `kiln cluster up` was run on it.

- If the copy was of format 7, its nodes replaced those of the running, upgraded original. Two packs had no copy, and the original lost its quorum when the copy stopped.
- In either format, if the original was stopped just then, the copy was moved and forced. When the original came up, its clients reached the copy, which lacked 4 of 8 joined jobs.
  With the copy stopped again, the original's shards turned its own nodes away.

**Cause.** `up` took any edit for a move, and checked only that nothing answered at the marked address. A folder of format 7 has no such mark.

**Fix.** A move also checks the addresses in the replicas' logs. And `up` moves nothing while the folder that `cluster.json` last came up in still has the cluster's key.
To refuse only stale contacts was the first idea, but a copy with every contact edited took over too.

**Still open.** A copy that has once come up at the original's addresses has forgotten where it came from: `a_copy_that_has_run_*` in `crates/cli/tests/cluster/addresses.rs` is expected to fail.
Nor is a copy on another machine known as one, and `--moved` cannot check a folder of format 7 that has no replica.
