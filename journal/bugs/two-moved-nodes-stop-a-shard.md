# A shard had no leader after two nodes restarted at new addresses

**Found** independently, at 17a8669.

**How it showed.** Three nodes with sound disks were up, and the advice was to wait.

**Cause.** Each asked for the other at its old address. The third knew both new ones, and was never asked.

**Fix.** A waiting replica asks the other members where its peers have called from, [as it asks its contacts](k15-moved-and-wiped-node-stops-shard.md).

**Test.** `two_nodes_that_move_at_once_find_each_other_through_the_third` in `crates/consensus/tests/group/growing.rs`. Seen to fail with the fix switched off. The script and its control hold.
