# Reuse by observation

**Problem.** A compiler is given a whole snapshot, and opens a few hundred of its files. Reuse went by the exact spec, so
any edit ran every such task again: at d42fcdc `commit` took 69% of the cold time, and ran 15,957 tasks where about 600
had changed. Reuse was also unsound: one user's limit on a cached task changed the result that another user got.

## Circumstances first

An attempt is *tainted* by a refusal, a store error, a timeout that fires, or
the outcome of a tainted task. A task that was cancelled, passed a limit or was failed by the cluster is tainted too.
The mark travels with each outcome to whoever joins it, so catching an error, or turning it into a plain one, hides nothing.

The ledger could have worked this out from a task's children. But the node must know as well: a tainted attempt's record
would lead to the result of a later, clean run that had observed more. Limits need no place in the key, since passing one
always fails the task. The SDK reports its own timers, because one can fire without any `wait` running out.

## What a guest can see

Equal content used to have an equal id, and each id came with a length. So a guest learned, unasked, the size of every
tree and which of its objects were equal. An id now stands for where an object came from. Length, text and equality are
host calls, and `length` takes a limit, so that cutting a range off at a blob's end does not depend on the whole length.

The table of ids is the record in the making: a trie of arguments and paths. It also spares the store repeated lookups.
A failed lookup keeps its whole path, and not just the first missing folder. Otherwise a new `std/` beside a module's
headers would run every unit that searches there. Parents keep only the missing folder, which makes their records far smaller.

## Checking 20,000 records

`cargo bench -p kiln-observation`: 20,040 records of 1,047 paths and 19.6 KB each, against a snapshot with 1% of its sources
and two headers changed. It runs on one thread with folders in memory, here on a machine at load 60. All four ways find the same 227.

| Way | Lookups | Three runs | Needs |
|---|---|---|---|
| Every path, one at a time | 85,713,230 | 6 s, 6 s, 7 s | |
| The two snapshots' difference, against each record | 25,727 | 806, 684, 881 ms | The old snapshot, and a difference for each that records came from |
| Descend where handles differ, each record alone | 286,658 | 712, 697, 634 ms | A handle at each place in the record |
| **The same, with one memo** | 13,475 | 458, 467, 487 ms | The same |

A lookup in the real store costs far more than one here, so the first way would be slower still. The second only says that
something differs. The last also gives the new answers, which the index needs to find an *older* record that matches.

Ranges of a blob are compared by hashing their bytes. While the earlier blob still exists, equal chunks at equal offsets save the read.

## The index

An identity leads to *selectors* (the arguments seen whole, and the first read), their answers lead to one record for each set
of questions, and that record's answers lead to a task's exact key. A writer derives all three from its own record, so
thousands of siblings need not agree on anything. BuildXL instead splits a key once it is crowded, which racing writers would
overflow first. The limit is 64 sets of questions among tasks that agree on their selector.

The index holds no results, so a hit takes the same path as an equal task's, with the same checks of durability. The parent's
node does the checking. That spreads it over the farm, and leaves the children's records where they are folded. Doing it on the
leader, or in an attempt of the child, was weighed and not built.

**Other users' records.** Shapes were tried latest first, whoever had written them. An independent attack wrote 40 large ones under another user's
selector, and her rebuild then spent all its time on those: 12 s in place of 0.1, and half of its tasks ran. Selectors and shapes are now indexed both for
their user and for everyone. A search tries its user's first, and then at most 512 KiB of others', smallest first. That costs two more small entries a task.
Marking each entry with its writer would have cost none, but a key has room for 64, and 2,400 users write the same ones. A flood can still hide one user's
results from another who has none of their own.

## Extra attempts on 1,000 nodes

One `commit` on 1,000 nodes made 1,152 attempts for 631 changed tasks. The guess was that checks ran out of time during the rebuild. With a line logged for
each way to miss, the next run was exact. Confined to 16 processors it made 795, and no check had timed out: the longest took 1.5 s of its 5.
The cause was in the *cold* build. While 6,000 tasks fetched their inputs, 40 writes to the key-value store reached no host within 4 s, and 468 reached only
one. They were dropped in silence. Records and results are now written again, for up to half a minute, and a write that still fails is logged.

Two other ways to miss were closed at the same time. A check's 5 s now start with its turn, and not while it waits behind the same user's other checks. And a local
cluster of 1,000 nodes gave its few replicas 64 MiB each for reuse, of which one build of `sources` takes about two thirds. It now gives them a tenth of its budget.

**A wide parent** looked its children up 256 at a time, and each batch took at least six round trips in a row. Up to four batches are now under way, and
are still sent in order (`node/attempt/spawns.rs`). With 4,945 compiles under one parent, on one busy machine, rebuilds took 0.49 and 0.90 s against 0.87 and 0.97.
Those runs had different seeds, so they show little. The gain should be larger across a network, where it was not measured alone.

## First figures

[Performance](figures-at-de893528.md#rebuilds) has today's. On a quiet 32-core machine, `box`, seeds 1 to 3: `bench/run.py sources sources-commit unread` and `bench/run.py release commit`,
each also with `--replay-flag=--no-cache`. The host was contended during seed 3. Checks were bounded for each user only afterwards.

| | Target | Runs |
|---|---|---|
| `commit`, s | 2.00, 2.40, 2.04 | **2.63**, 2.08, 1.87 |
| Its attempts, and the tasks with new digests | Equal, but for parents | 631 and 631; 912 and 910; 590 and 590 |
| `sources-commit`, s | 2.33, 2.85, 2.24 | 2.11, 2.59, 1.59 |
| Its attempts, and the tasks with new digests | The same | 483 and 483; 869 and 869; 314 and 314 |
| An edit that no task reads, ms | 1,000 | 37, 32, 181 |
| `release`, cold, s | | 31.4, 31.3, 33.8; with no reuse 31.3, 32.8, 34.7 |
| `sources`, cold, s | 3% more | 42.9, **45.6**, 46.1; with no reuse 42.0, 40.6, 56.4 |
| `sources`, cold, over the free farm | 1.35 | **1.71, 1.82, 1.84** |

`--no-cache` also stores no results, so it overstates what recording costs. Nodes' processor time rose by 1 to 3% on `release`,
and by 4%, 9% and -2% on `sources`, nearly all of it outside guests' threads. `sources` misses its target with or without reuse:
each task spends about 16 ms more in its guest's thread than the free farm allows. In one profile the guest's own hashing was a third of
that thread's overhead, and most of the rest was host calls and verifying what they read.

After 20 commits that each changed 1% of all files, the first snapshot with an unread change ran only its root
(`bench/run.py sources edit ... unread --tasks 1000`).

## Testing

Random programs run on random trees under random edits, through the real sandbox, and each hit is compared with a real run.
20,000 programs gave 90,530 hits and none was wrong. On a cluster, 600 gave the same results with reuse as without.
The test drops nine kinds of observation from the records in turn, and fails unless each causes a wrong hit.

Sixteen faults were also planted in the source by hand, such as ids by content, or ignoring what a failed child was given. It caught 15.
The other granted the folders along a path, and now has a test of its own.

`cargo xtask fuzz observations` feeds damaged records to the check, the fold and the comparison. Two minutes of it found nothing.

## Wrong guesses

All were found by independent attacks.

- **"A lookup and a listing agree."** A user can upload a folder whose index lies, so that a listed name cannot be looked up. A guest
  then saw a mixture of the two, and its record matched an honest tree. The store now refuses such a listing, and the recorder counts a
  folder that contradicts itself as read whole. The random trees had all been honest.
- **"A record is true of whichever run's result is under its key."** Two runs may read different things. [A record now names its result](bugs/reuse-record-of-another-run.md).
- **"A check is cheap."** A record of 100,000 failed lookups, checked for thousands of children at once, stopped the threads that move
  data for everyone. Checks now yield, and each user has 4 MiB of records open at a time.

## Left

- Siblings' records do not share storage. Each is compressed alone. Their folders' contents rarely match exactly, so sharing would need a dictionary.
  In `sources`, a compile has 75% of its files in common with a sibling and 49% with any other, and files' hashes are most of a record. So a dictionary would save
  two to four times at best, and each lookup would wait for it, and miss with it. It was not built.
  Their size matters: with a small `reuse_bytes`, a build evicted its own records, and its rebuild ran 8,624 tasks where 483 had changed.
- A hit does not renew its record's handles. Once the earlier blob is collected, each check of its ranges reads their bytes.
- On a large farm, each parent's node fetches the same Merkle nodes of two snapshots to compare them. The root's node has done all of that a moment before.
- A parent's check gives up after 16 differences, so it may run although an older record matches. Its children are still reused.
