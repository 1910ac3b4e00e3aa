# A used token worked again after shard 0's disks were restored from a backup

**Found** independently, at bdb6977.

**How it showed.** One token made two credentials.

**Cause.** Only shard 0's ledger records that a token was used.

**Fix.** In part. An invitation is now spent when its node joins, even if shard 0 has no record of the claim. It costs nothing.

**Test.** `a_token_is_spent_once_its_node_joins_though_its_claim_was_lost` in `crates/shard/src/registry.rs`. Seen to fail with the fix switched off. The script still showed the bug.

## A token whose node never ran

In the script every disk goes back, and the new node never runs. The farm then holds the same bytes as one that was restarted before the token was used. So no rule about disks can refuse one and admit the other.
But a process that has run throughout shows that the shard was not restored.

| Option | Why not |
|---|---|
| Keep the share only in the leader's memory | Any election would end every token. |
| End tokens whenever a replica restarts | So would a rolling restart, or one crash. |
| **End a token once all the processes that had replicas have stopped, and let each vouch for newer ones** | Chosen. Only a stop of all of shard 0 at once ends it, which is just when a restore is possible. |

**Cost.** After a power cut, a token that was not yet used must be made again. It lasts an hour by default. A [pool's token](../pools.md) is left out, since it must work with no operator awake:
a restore gives it back some joins, but each makes a node with a name of its own.

**Test.** The script stopped the farm to back it up, which now ends the token before its first use, so it proves nothing. With the nodes paused for the backup instead, it shows the bug on format 9,
and holds now, as does its control. `a_used_token_is_refused_after_every_disk_is_restored_from_before_its_use` does the same, and replaces it.
`a_token_outlives_a_rolling_restart_but_not_a_stop_in_which_disks_could_be_restored` has the rest.

**Still open.** Whoever can read the backup, and has the token, can put the two halves together without the cluster.
