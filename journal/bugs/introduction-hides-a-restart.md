# A restart went uncounted if a receipt told of it first

`kiln-faults run --seed=1 --duration=40s --hostile` failed once: a node interrupted tasks in four crashes in a row, where three are allowed. Shard 0 had quarantined it after three restarts, and shard 1 only after four.
Shard 1's count stayed one behind from then on, though its jobs had run on every incarnation. Only shard 1 had marked the node as crashed in the 26 ms before one of the restarts.

A restart was counted only by the hello that brought a new incarnation to the roster. But a receipt that names a crashed node's next incarnation has the leader introduce it, and the hello then finds nothing new.
The logs do not record introductions, so this cause was read from the code. It fits all three facts, and a test that takes that path fails without the fix.

An introduction now counts the restart too. The ledger already counts each incarnation once. The fault test is unchanged.

Test: `a_restart_counts_though_a_receipt_tells_of_it_before_the_nodes_hello`.
