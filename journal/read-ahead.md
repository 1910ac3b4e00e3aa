# Reading ahead without hints

**The problem.** Plain code asks for one thing at a time, and loopback hides what that costs. On 12 four-core virtual machines with 120
nodes and round trips of 2 to 3 ms, `7fb9db6` gave these, in one run each:

| | Time | Where it went |
|---|---|---|
| `package --no-hints`, 50,000 tasks | 158 s, 4.0x the free farm | The parent read 50,000 results at 2.4 ms each. |
| Listing 500,000 files in 111,000 folders | 133 s | 95% fetching, a round trip for each folder. |
| The same number in one folder | 6.6 s | 88% fetching. |
| `release --no-hints`, `sources`, 2,400 tasks each | 1.09x, 1.05x | Their longest tasks hide most of the waiting. |

Four guesses existed, each with its own state and limits: within a blob (once in the store and once in WASI), through a tree's files,
and through children's trees. None knew the cache's size. Hints beyond 256 MiB were dropped without a word.

[The figures](figures.md#reads-without-hints) say where it ended.

## One mechanism

All but one of the patterns are a list that the task reads roughly in order: its hints, its arguments, its children's results, the rest of a
blob, the files that follow one. So each attempt keeps such lists (`objects/read/ahead/list.rs`), under two limits on what has been fetched and not read.

- **Credit** bounds waste. A list of guesses earns 2 MiB with its first read, and twice what is read after that. Hints have no such limit.
- **Room** bounds eviction. The cache evicts what came first, so an item that is fetched too early is gone before its turn.

Results are listed in the order of their spawns, not of their arrival, since that is the order in which `try_join_all` returns them.

Room took three tries, against a model cache through which 10,000 results arrive shuffled and are then read in order. With half the cache as room, 12 were
evicted unread. The first guess was that half is too much, but two fifths lost 245. The real fault was a rule that always fetched the next 256 items: while few
results have arrived, those are from all over the list. Now nothing is fetched whose place is further off than the room, and none is lost.

## Results, before the parent reads any

A parent that joins everything first gives no sign that it will read. With a cache of 230 MB for 1.1 GB of results, so that nine tenths were fetched only once it
began to read, `package` took 45.9 s. With room for all of them while it waited, it took 42.6 s. The target was 45.4 s.

But a parent like the SDK reference's `shout_all` only passes its results on, and there fetching them is all waste.

| Option | |
|---|---|
| Never fetch before the first read | No waste, and about 3 s for each gigabyte on these machines. |
| Always | Up to two fifths of a cache in vain, in every build that links in a child. |
| **By what the same user's entrypoint did last time; the first time, fetch** | Chosen (`node/attempt/result_prefetch.rs`). It is asked only once a parent has 16 MiB of results. |

The key has no module or argument in it. So one entrypoint that is used both ways goes by whichever ran last.

## Files in no order

[Read-around](read-around.md) has since replaced the rule that this section chose.

A compile in `sources` opens 236 files, and a node's 20 compiles need 1,470 different ones, of 17 MB. A simulation of 40 such nodes compared rules:

| On a miss, also fetch | Misses in a node's first compile | In each compile | Never read, MB a node |
|---|---|---|---|
| Nothing | 238 | 73 | 0 |
| The whole folder, once its misses have cost as much at 128 KB each | 131 | 31 | 34 |
| The next files, 128 KB for each miss or hit | 69 | 20 | 45 |
| The files that a quarter of the folder's readers open | 62 | 37 | 2 |
| That a tenth of them open | 32 | 22 | 7 |

The first guess, the folder, wastes far more than popularity does. But on a cold farm no task has ended, so no record of observations can say what is popular.
The pack's holder can: every reader's misses come to it, from the first millisecond. It counts them for each user.
Reading records was not built. A task that has one usually runs where it ran before, and the holder's counts outlast a build.

`c27a52a` has six rules, which ran `sources` in turn with one shape and new bytes, on the 12 machines. Each figure is one run.

| Rule | Mean wait for data, ms: all tasks; the first 720 | With 8 ms more a round trip | Moved, MB | Never read, MB |
|---|---|---|---|---|
| Nothing | 606; 1,544 | 780; 1,837 | 1,470 | 0 |
| The whole pack, at 256 KB a miss | 516; 1,394 | | 5,532 | 4,070 |
| Missed by 2 readers and an eighth of all | 488; 1,308 | | 2,169 | 719 |
| The same, and the whole pack at 64 KB a miss | 565; 1,599 | 537; 1,495 | 2,234 | 750 |
| Missed by 3 readers and a quarter of all | 544; 1,418 | | 1,816 | 339 |
| **The same, and the whole pack at 32 KB a miss** | 549; 1,466 | 568; 1,481 | 1,819 | 383 |

**The gain is much smaller than the simulation promised.** With any of the rules, longer round trips cost nothing more, so the first tasks no longer
wait for those. In a later run, their 1.5 s had most machines 70 to 95% busy, and the machine with the common headers sending 200 MB a second. The builds' times, 26.7 to 28.1 s, did not
tell the rules apart. The chosen rule has most of the gain for half the waste, and moves a quarter more than doing nothing. Its second part is for a lone
task that reads most of a folder in no order. With a machine for each node, nothing was measured.

With 480 nodes on the same 48 cores, `sources` took 1.87x, and its first tasks waited 13 s. The nodes used 863 s of processor time, which is 18 s of every core, and one holder sent 747 MB.
A holder serves small requests itself at up to 64 MB a second ([spreading](spreading.md)). So that was varied, with 400 nodes and 4,800 tasks on one machine, one run each:

| | Nodes' processor time, s | Busiest sender, MB | Descriptors a node |
|---|---|---|---|
| No neighbours | 375 | 603 | 175 |
| **As chosen** | 300, 350 | 644, 637 | 232, 219 |
| Holders point elsewhere beyond 8 MB a second | 353 | 205 | 661 |
| Beyond 2 MB a second | 407 | 116 | 728 |

Pointing elsewhere sooner trades the busy holder for three times the connections, so it was left alone. That machine was overloaded by other work, and equal runs took 21 and 49 s,
so no times are given.

### Is it the holders?

A cold `sources` ends about 3 s after the free farm. The largest wait that was found is its first tasks', for data; later tasks wait 25 to 115 ms. The order of tasks also differs from the
free farm's, and what that costs was not told apart. These ran at `7aa9a23`, on four-core virtual machines with
ten or eleven nodes each. Each is one run, and every answer was right.

| `bench/locality.py workload sources` | Against the free farm | Against the bound | First tasks' mean wait for data, s |
|---|---|---|---|
| 100 nodes, seeds 5 and 6 | **1.13, 1.11** | 1.30, 1.24 | 1.3 with seed 5 |
| 440 nodes, seed 49 | **1.12** | 1.31 | 2.4 |

On 440 nodes, about seven machines were over 90% busy in those seconds and each sent up to 170 MB a second, while most were 50 to 85% busy. So the guess was that the
holders of the common headers were the limit. Three changes were tried, with that tree's shape, new bytes each time, restarted nodes, and tasks cut to 3 s.

| Holders refer small reads beyond | Other changes | First tasks' mean wait, s | Busiest sender, MB |
|---|---|---|---|
| **64 MB a second, as now** | | 2.00, 1.61, 1.35 | 506, 471, 503 |
| 16 | Small files are asked of the scattered copy, not of a holder that is connected | 1.65 | 183 |
| 16 | That, and a busy holder refers to a reader on the same machine first | 1.36, 1.66 | 146, 151 |
| 16 | The same, even if the holder is idle | 1.74 | 123 |
| 8 | Only the referral to the same machine | 1.70 | 106 |

**The guess was wrong at this size.** The busiest sender's load fell to a quarter or a third, and the wait stayed within its noise, so none of this was kept. What is left is every
node's own work. On 100 nodes most machines were 80 to 95% busy for those 1.5 s, with 60 slots on four cores. On one of them the store's threads had about a third of the busy time,
guests' threads another third, and the machine's network tunnel a fifth. No function had more than 4%. On 1,000 nodes the holders may still matter.

## Trees' nodes

- A holder sends a tree's node together with up to 12 KiB of those below it. A lookup through small folders then takes one round trip.
- Once lookups have needed two of a folder's leaves, the third miss fetches the rest.
- A task that lists folders has the next 4,096 nodes fetched in depth-first order. Each round looks along the stretch again from where the task now is, so
  it keeps no state that could go stale, and fetches again what has been evicted.

For a while that began only at the 512th folder, through a slip in one threshold. Fixing it, and decoding batches as they arrive, took the wait for data
from 2.0 s to 1.4 s for 111,000 folders, though not on the same machines. What is left is that a round's fetching, checking and decoding all end before the next begins.

## A task's own reads

Calls to the host block, so `try_join_all` over reads ran them one by one. Asynchronous calls would change the whole boundary. Instead a read yields once,
and one that begins while another is waiting sends a hint (`sdk/overlap.rs`). Code that reads one thing at a time makes no extra call.
A read is therefore no longer ready at its first poll, so `now_or_never` on one gives `None`.

## What is counted

`bytes_never_read` counts whole chunks that were fetched ahead and that no task on that node read before they were evicted. It leaves out trees' nodes,
excerpts, and the unread part of a chunk that was read.
