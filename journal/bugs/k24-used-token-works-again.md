# A used token worked again after shard 0's disks were restored from a backup

**Found** independently, at bdb6977.

**How it showed.** One token made two credentials.

**Cause.** Only shard 0's ledger records that a token was used.

**Fix.** In part. An invitation is now spent when its node joins, even if shard 0 has no record of the claim. It costs nothing.

**Test.** `a_token_is_spent_once_its_node_joins_though_its_claim_was_lost` in `crates/shard/src/registry.rs`. Seen to fail with the fix switched off. The script still shows the bug.

**Still open.** In the script every disk goes back, and the new node never runs. The farm then holds the same bytes as one that was restarted before the token was used, where the
token must work. So no rule can refuse one and admit the other. Voiding all tokens whenever shard 0 restarts would close it, but would break them after an ordinary fault, to guard against
a restore that the documents forbid. The window is the token's life, an hour by default.
