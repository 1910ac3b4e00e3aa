# With `--replicas-on`, a farm of several racks lost every job and pin with one

**Found** by independent testing of racks, in two scripts.

**How it showed.** A farm was planned in one rack with `--replicas-on`, and workers were invited into others. It said `healthy`. When the first rack was lost, `force-recover` found no replica.

**Cause.** A leader counted only the racks of the listed nodes. `plan` refused that layout, but `invite`, `add-node`, `drain` and naming racks later did not.

**Fix.** [Every steady node's rack counts](../one-rule-for-durability.md). Those commands refuse the layout. If it arises anyway, the leader commits nothing and says why.

**Test.** `a_rack_that_is_left_out_of_the_hosts_stops_commits_until_one_of_its_nodes_is_named`, `no_command_leaves_the_disks_or_the_replicas_in_one_rack_of_several`, and the model of random farms.
