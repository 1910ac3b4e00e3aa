# `bootstrap` from an old backup of the cluster's folder made a second shard 0

**Found** independently, at bdb6977.

**How it showed.** After shard 0's replicas had moved, the restored folder said to bootstrap. The nodes later followed the empty twin, and
17 of 24 pinned objects were lost.

**Cause.** Only a flag in the operator's file recorded that the cluster existed, and a shard had no identity besides its number.

**Fix.** Every node records each shard's identity once it has known a leader, and refuses a bootstrap's replica from then on. `bootstrap`
asks the contacts first, and makes no shard unless the planned members of *every* shard have said that they know of none. If all of those
have been wiped and are cut off, it still makes a new cluster. But the identity includes the id of the shard's first replica, so the old
nodes follow none of its leaders, and it cannot erase or replace their replicas. A second bootstrap that runs at the same time cannot erase
a replica that has entries.

**Test.** `bootstrapping_from_an_old_backup_of_the_folder_makes_no_second_shard` and
`wiped_nodes_are_not_bootstrapped_while_those_that_know_better_are_down` in `crates/cli/tests/cluster/belonging.rs`, and
`nodes_that_have_known_a_shard_do_not_bootstrap_it_again` and `a_twin_of_a_shard_erases_none_of_its_replicas` in
`crates/consensus/tests/group/identity.rs`. They failed without the fix. The script and its control now hold.
