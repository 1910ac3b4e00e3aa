# A `cluster join` that was refused deleted a running node's `node.toml`

**Found** independently, at 17a8669.

**How it showed.** The same `join` was run twice, for a node with its credential at another path.

**Cause.** It looked only for `credential.pem`, overwrote `node.toml`, and removed that on failure.

**Fix.** It refuses a folder that has the token's credential file, or a different `node.toml`. It removes only a file that it made.

**Test.** `a_join_that_is_repeated_leaves_the_nodes_configuration_alone` in `crates/cli/tests/cluster/strangers/faraway.rs`. Seen to fail with the fix switched off. The script and its control hold.
