# A second node on a machine, with no `rack`, got a whole shard put on that machine

**Found** by independent testing of the operator's tools.

**How it showed.** Three machines named one rack. A node was invited on one of them with none. Shard 0 shrank to the two nodes of that machine, and was lost with it. `force-recover` did not mention that shard.

**Cause.** A node with no rack passed for a rack of its own, and with two racks nothing checked machines.

**Fix.** A leader puts all of a machine's nodes in one rack. `plan`, `invite` and `add-node` refuse a machine in two, and the status reports one. `force-recover` warns of a leaderless shard that it finds no replica of.

**Test.** `a_node_that_names_no_rack_is_in_that_of_its_machine`, and `no_command_leaves_the_disks_or_the_replicas_in_one_rack_of_several`.
