# A farm that was down to one machine confirmed new data on that machine alone

**Found** by reading [an earlier fix](paused-machine-leaves-a-result-on-one-machine.md), which left this case out on purpose.

**How it showed.** Three nodes ran on one machine and a fourth on another, which was killed. A `kiln put` succeeded, with every copy on the first.

**Cause.** A keeper that was down counted only while steady nodes were up on two machines.

**Fix.** It counts until it is drained or removed. Uploads, pins and reuse read that from the roster.
A task's writes go by its node's partners, so shard 0 now adds one such keeper to those when all the others are on one machine. The checks of a node's links leave out partners that are down.
That replaces the node's own guess at when to read the roster. Widening that guess was weighed, and not built: every node of a local cluster would have read the whole roster every 2 s, and no task could have written during shard 0's elections.

**Tests.** `writes_wait_while_a_farm_is_down_to_one_machine`, `a_keeper_that_is_down_is_a_partner_only_while_one_machine_is_left`, and the script `testing/known-bugs/fixed/one-machine-confirms-alone` at a632d0b4.
`a_pin_copies_what_is_on_one_machine_to_a_second` relied on the bug for its set-up, and now drains the second machine for that.

**Cost.** If a machine that was added to a local cluster dies, writes wait until it is back or removed. `kiln status` says so.

**Still open.** The ledger goes on with one machine, so a result that is small enough to stay there is joined, and a pin of older data is confirmed. No fix was built.
The leader could [hold back that machine's acknowledgements](../two-racks.md) for good, but then `remove` could not commit either, and a shard would stop with a majority up.
A cure must hold back only joins and pins, until their entries are on a second machine. `nothing_is_committed_on_one_machine_while_the_other_is_down` is expected to fail.
The ledger's own check of receipts is also unchanged, since released entries must replay alike.
