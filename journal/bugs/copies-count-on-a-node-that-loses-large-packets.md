# Copies count on a node that cannot serve them

**Found** by reading, and then shown on real processes at de893528.

**How it showed.** One of four stores dropped its outgoing packets of over 1,400 bytes. It was quarantined, but none of its copies was replaced in 80 s. When two other stores were then killed, 2 of 16 uploads could not be read. With the fix, all could.

**Cause.** Shard 0's leader calls each node back to see that it can be read from, but that call is small.

**Fix.** A quarantined node must also echo a large one. If it fails three times while another node succeeds, it counts as one that cannot be dialled, and repair replaces its copies. Its replica is still not replaced.

**Test.** `a_node_is_blamed_for_a_lost_canary_only_if_another_gets_one`, which holds only the verdict.
