# A parent does not wait for its spawns

**Problem.** A spawn is recorded only once its arguments are on two disks, and it should say which nodes hold its
inputs. Both can take round trips. A parent waited for them, one child after another, so its last child started late.
The standard workloads hid this, since their arguments are small and their objects few. It showed twice:

- On 100 machines, a parent of 618 textures spawned its last child after 11 s. Each spawn waited about 17 ms for the
  Merkle nodes that say where a range is.
- In a build whose every file is an object of its own, a parent has to write a tree for each child. That took 5 to 15 ms
  a child, where a spawn with nothing to write takes a fraction of one.

## Options

| Option | Result |
|---|---|
| Wait for each | The two cases above. |
| Give a parent a budget for locating: 250 ms, and 0.25 ms more with each child. Lookups go on in the background, and after three in one blob all its upper nodes are fetched (`640d299`) | It cured the textures, and nothing else. **A parent of 40 separate 64 MB blobs ran out of budget**, and on eight machines only 37% of its children's bytes were local. |
| Let the leader locate | Not built. It would put reads of the store on the one thread that a shard has. |
| **Name the child at once, and store and locate in the background** (`node/attempt/spawns.rs`, `fc982d9`) | Below. |

A child's id follows from its spec's handles, which are known before the bytes are durable. So the parent gets the id and
goes on. All the children that it spawns during one wait share the next: one pack, one fsync, and their lookups side by side.
The budget, the background lookups and the fetch of a whole top were all removed.

`bench/odd.py handfuls 400` on `box`, the two versions in turn, on a busy machine:

| | Waiting for each | In the background |
|---|---|---|
| 400 children, each given a tree of 300 objects, s | 3.55, 3.76, 4.25 | 1.07, 1.19, 1.23 |
| Bytes local, for 40 separate blobs on eight machines (one run each) | 37% | 100% |

## Why no promise changes

- Nothing reaches the ledger before its objects are durable, as before.
- Children go in order, so one that is given a sibling's handle finds that sibling.
- Before a parent waits, cancels or finishes, all its children have gone. So it can never be evicted while it waits for a
  child that the ledger has not heard of.
- If arguments cannot be stored, the attempt ends as it did before, only a few instructions later. What it did meanwhile was staged.

**The cost.** A parent holds up to 512 specs in memory. A child can wait for its siblings' arguments, and up to 0.5 s for their
locations. A spawn that needs neither is still sent on the parent's own thread.
