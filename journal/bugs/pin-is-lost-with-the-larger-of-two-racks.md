# A pin is lost with the larger of two racks

**Found** by reading, and then shown on real processes.

**How it showed.** Four nodes were in two racks. The smaller rack's replica was stalled for 1.5 s, and a pin was confirmed meanwhile. The larger rack was killed, and after `force-recover` the pin was gone.
If that replica's node was killed instead, its rack was up but had no log at all. With neither fault, the pin was there.

**Cause.** The two replicas in one rack are a majority, and committed alone.

**Fix.** [A commit waits for a replica in another rack](../two-racks.md), or on another machine, while one is up. That page has the costs.

**Tests.** `crates/consensus/tests/group/racks.rs`.
