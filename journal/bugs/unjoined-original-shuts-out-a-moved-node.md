# A node that is moved before it has joined every shard is shut out if its original runs again

**Found** by seeds 10100869 and 10101745 of the simulation's `changes`.

**How it showed.** The original took its place in the roster back, and was then stopped. Its replica was not replaced within the scenario's 45 s.

**Cause.** A folder may join at a new address until it has once had a lease from every shard. The original never had, so both folders claim that right, and the later process wins. The first guess was that the scenario's limit was only too tight.

Two ideas were dropped on paper. To refuse an address that the node had before does not help while the moved node is away, as in the second seed. To give the replica to any node that has a shelved copy would let a twin vote.
A third was for the moved folder to keep the right to displace its old address. After a move back, the folder that was left would then have had that right too.

**Fix.** A folder has a random id and a count of its moves, which its hello carries. Each shard stores them for a node that has moved, and turns away the same id with a lower count. A count alone would not do, since an emptied folder begins again at zero and must be let in.
An arriving node also waits while another join of its node is on its way, since that may be the move.

Seed 13100495 of `changes` failed likewise on 87d3b3ad. Its node was moved 0.4 s after the start, the original ran again and was given a replica, and that was not replaced within 45 s of its stop.
That is read from its log, and the roster was not traced. All three seeds still failed just before this fix, and pass with it.

Seed 10101285 of `consensus`, which failed beside these, has since passed with no fix, so its cause is still not proved.
