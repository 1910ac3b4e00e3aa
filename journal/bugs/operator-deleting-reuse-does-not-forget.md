# Deleting `reuse` on every stopped node did not forget the latest results

**Found** independently, at bdb6977.

**How it showed.** Six cached jobs that were still in the ledger were all reused afterwards.

**Cause.** A new leader records again what its predecessor accepted last, in case that was never stored.

**Fix.** A node notes when it last started without a `reuse` folder, and as leader records nothing from before then. This compares two
nodes' wall clocks, so it assumes that they differ by less than the nodes were stopped for.

**Test.** `deleting_reuse_on_every_stopped_node_forgets_even_the_latest_results` in `crates/cli/tests/cluster/reuse.rs`. It failed without
the fix. The script and its control now hold.
