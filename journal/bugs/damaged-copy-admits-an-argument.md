# A job was accepted with an argument that had one copy, or only a damaged one

**Found** by [the store's simulation](../simulating-the-store.md), in one of its first 150 seeds.

**How it showed.** A power loss undid part of a collected pack's erasure, and its holder reported the damaged copy. A submit with an old hint at it was accepted, where it should have been refused as unknown.

**Cause.** A holder checks links against its manifest, and reads no chunk. And a submit counted no copies.

**The first fix** had a holder say that it lacks a copy which it knows to be damaged. That left a copy that nobody had read since its node started. The simulation's checker was also
eased, to want only one copy of an argument in a pack that had been collected, because counting live copies would refuse jobs whenever one of two holders is down.

**That hid a real loss.** Kiln assumes one bad disk at a time. With a torn copy, the job failed with `object_lost` although no disk was bad. With one whole copy, it failed after one.

| Option | |
|---|---|
| Read every chunk at each submit or pin | Minutes for a large snapshot, and a disk can rot just afterwards. |
| Have a holder read an unchecked copy before it answers | It leaves the single whole copy. Each pin after a restart would wait for the scrub. |
| Want two copies on nodes that are up | It refuses or copies whenever a holder reboots. |
| **Want two nodes to have vouched for each pack since it was last collected, whether or not they are up now** | One more read of the catalog for a pin, or for a submit by hint. |

A node vouches only for a copy that its present run has written or read whole, and collection forgets who has vouched. So any damage after that is a bad disk, and one of those leaves a good copy.
A pack with fewer is read by its holders and copied at once, as for a reused result. If no copy is whole, the object is unknown.

The other ways in were already within the assumption. A name is given only to what has two copies, and goes when its pack is collected. A reused result needs two that were vouched for by nodes that are up.

**What is left.** Rot that comes after a check is noticed only by the next read or the hourly scrub. That is the one bad disk.

**Tests,** in `crates/store/tests/store/holds.rs`. `an_argument_that_one_holder_brought_back_*` and `a_hint_at_a_torn_copy_*` were seen to fail without the fix, as was `a_hint_at_copies_that_are_all_known_*` without the first.
`a_torn_copy_*_of_a_reused_result` passes either way. The simulation's checker again wants two copies of every argument. It then failed 23 of 40 seeds without the fix, and none of 60 with it.
