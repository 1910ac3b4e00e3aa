# One machine passed for two racks

**Found** while the rule of durability was written. One node's `node.toml` was edited to name another rack than its machine's other node. Packs then went to that node and to a second machine of the real rack, and were lost with it.

**Cause.** Writers and the ledger believed each node's own word for its rack. Voters went by the later of the two names.

**Fix.** The rule lists each such machine with all the racks that its nodes name (`types/split_machines.rs`). Copies are in two racks only if no one rack could have them all. Writers, receipts, pins and the trimming of spare copies go by that. Voters move off the machine if the others are in two racks.
The first version moved them only if that left the shard as many voters. In the test on real processes, the shard then shrank to two voters by the later name, and both were in the lost rack.
To pick one of the names would be a guess. To refuse the node would break the naming of racks by restarting one node at a time.

**Cost.** If the machine may be in the only other rack that has disks, writes stop until its nodes agree, and `kiln status` says so. A small farm's shards may shrink to two voters meanwhile.

**Tests.** `what_is_written_outlives_a_rack_though_one_of_its_nodes_names_the_other`, `a_machine_whose_nodes_name_two_racks_has_no_voter_if_others_can_do` and `copies_are_in_two_racks_only_if_they_are_whichever_node_of_a_machine_is_right`.
