# A node that is moved before it has joined every shard is shut out if its original runs again

**Found** by seeds 10100869 and 10101745 of the simulation's `changes`.

**How it showed.** The original took its place in the roster back, and was then stopped. Its replica was not replaced within the scenario's 45 s.

**Cause.** A folder may join at a new address until it has once had a lease from every shard. The original never had, so both folders claim that right, and the later process wins. The first guess was that the scenario's limit was only too tight.

**Open.** Two ideas were dropped on paper. To refuse an address that the node had before does not help while the moved node is away, as in the second seed. To give the replica to any node that has a shelved copy would let a twin vote.
A count of moves in the folder, the hello and the roster would order the two, and changes the formats. `a_node_that_is_moved_before_it_has_joined` is expected to fail.

Seed 13100495 of `changes` failed likewise on 87d3b3ad. Its node was moved 0.4 s after the start, the original ran again and was given a replica, and that was not replaced within 45 s of its stop.
That is read from its log, and the roster was not traced. `a_node_that_is_moved_before_it_has_joined_keeps` is expected to fail.

Seed 10101285 of `consensus`, which failed beside these, has since passed with no fix, so its cause is still not proved.
