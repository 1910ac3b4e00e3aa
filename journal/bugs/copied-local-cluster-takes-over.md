# A copy of a local cluster, given other ports, takes the original's place

**Found** independently, on real processes, after [moving was redesigned](../membership.md#moving).

**How it showed.** A stopped cluster's folder was copied, the copy's addresses were edited, and `kiln cluster up` was run on it.

- If the copy was of format 7, its nodes replaced those of the running, upgraded original. Two packs had no copy, and the original lost its quorum when the copy stopped.
- In either format, if the original was stopped just then, the copy was moved and forced. When the original came up, its clients reached the copy, which lacked 4 of 8 joined jobs.
  With the copy stopped again, the original's shards turned its own nodes away.

**Cause.** `up` took any edit for a move, and checked only that nothing answered at the marked address. A folder of format 7 has no such mark.

**Fix.** A move also checks the addresses in the replicas' logs. And `up` moves nothing while the folder that `cluster.json` last came up in still has the cluster's key.
To refuse only stale contacts was the first idea, but a copy with every contact edited took over too.

A copy that came up once at the original's addresses used to forget where it came from. It now keeps that in `copied-from`.

**What cannot be done.** A folder that was copied to another machine has the same bytes as one that was moved there. So to edit its addresses and bring it up there, like `--moved`,
is the operator's word that the original is stopped for good. That is now among the assumptions.
