# Work that grew faster than its job

**Problem.** Adding one file to a tree cost 13 ms at first, and 36 ms after 1,000 steps. A parent that cancelled its children one by one waited for a commit each time.
Deep chains, nested results and wide gathers had also been seen to grow. `bench/scaling.py` now has all five shapes.

## A result that adds to a large one

Promise 1 has a node count the copies of every pack below a result. Each step of a growing tree adds a pack.

| Option | |
|---|---|
| Trust a count that is under a second old, as for an attempt's own packs | Not built. A holder that lost a copy in that second would be missed, which is not so today. |
| Send each holder the list of its packs, for a yes or no | Not built. Exact, but still quadratic. |
| Remember, for each pack, the holders of all that it refers to | Not built. References are only an upper bound, and lead to packs that are rightly gone. |
| **Remember the Merkle nodes that were confirmed, and ask each holder whether it has lost any copy since** | Chosen (87126ece). |

A disk counts each time that a copy is damaged, pruned, replaced or given up. The same count from the same process proves all that asking for each pack would.
If any holder's has changed, or one is silent, everything is counted as before. Pruned packs are always counted, since only the catalog knows what they must have.

A step still calls each holder once. That is three calls on three nodes, but grows with the tree on a large farm if the steps run all over it.

## Cancels

A cancel now returns at once, and the guest's next other host call, or its end, waits for the acknowledgements (9faec5f6). A guest can act and observe only through host calls, so it cannot tell.
That includes WASI's clocks, since every WASI call passes through `Guest::call_wasi`.

## Figures

Three nodes on a machine with a load of 100 or more, one run each. Every answer was right. They are the nodes' processor time for each step or child, in ms.

| Shape | Sizes | At ab9847f9 | Now |
|---|---|---|---|
| `cancel` | 2,000 | 3.1, and 17 s in all | 0.17, and 1.6 s |
| `grow` | 300; 1,500 | 12.4; 27.2 | 12.8; 9.3 |
| `nest` | 200; 1,000 | 14.6; 19.2 | 9.0; 8.7 |
| `gather` | 2,000; 20,000 | Not run | 0.64; 0.55 |
| `deep` | 1,000; 5,000 | Not run | 4.5; 5.3 |

Cancelling 20,000 took 5.5 s, with their spawns. Nothing was changed for the last two shapes. A chain of 5,000 costs a little more for each task, probably because its waiting parents no longer fit on the nodes and must start again.
