# The check of d39fd43a

Checked independently, by one who wrote none of the product. d39fd43a is the last commit that changes it. Most runs were on f1f9ceeb, which has the same code for nodes:
only `kiln ninja`'s client, and the rule that gives a command real times, changed after it. [Earlier checks](audit.md) have their own file, and so have [the runs on 1,020 nodes](final-at-scale.md).

**No run gave a wrong answer, lost data or started a cancelled task. But the long run of the fault harness failed, and so did four simulated seeds and one build under faults.** See [what failed](#what-failed).

## In short

| Commit | Check | Result |
|---|---|---|
| d39fd43a | A recorded load of tasks, native commands and `kiln ninja`, while nodes, racks and a pool failed | The five promises held. **One of 787 builds stopped,** with a clear error, when a cut link stalled its upload. |
| d39fd43a | The same load during an upgrade | Every answer was right. Steps run again whenever old and new clients take turns in one build folder. |
| d39fd43a | The fault harness, for 13 minutes on 100 nodes | Held |
| d39fd43a | Upgrades from formats 7 and 9, and [WASI's conformance suite](../docs/tools.md#conformance) | Held |
| f1f9ceeb | Another recorded load, for 30 minutes with 105 faults | Held |
| f1f9ceeb | The fault harness, for 30 minutes on 100 nodes of an overloaded machine | **Failed:** 245 finished tasks ran again, and two drains timed out. |
| f1f9ceeb | 11,840 simulated runs | **Four failed,** by timing out after a move or a forced recovery. |
| f1f9ceeb | On 1,020 nodes: a cancel of 32,000 tasks, cuts of 30 s, and 5,000 readers of one 8 GB snapshot | Held |
| f1f9ceeb | [On 6,000 nodes](final-at-scale.md#6000-nodes): ten builds at once, a leader's death, and two mass cancels | Every answer was right with eight shards. **With 16, leaders kept changing,** and no build was completed in the time allowed. |
| f1f9ceeb | The scripts of 134 earlier bugs | 132 held, and two no longer apply. |
| f1f9ceeb | The README's commands in a fresh clone, except `cargo xtask test` | All worked. |

Not checked on either commit: real power loss, clocks that drift, over 6,000 nodes, and runs of over 30 minutes. Revocation, fair shares and hostile users met only the project's own tests and those scripts.

## What is promised, and what checked it

There were three recorded loads. The *harness* is `testing/faults`. The *first load* is [the independent one of earlier checks](audit.md#format-9-the-recorded-check), of WebAssembly tasks.
Neither had `kiln ninja`, racks, pools or a look at native processes after a cancel, so a *second load* was written for those.

| Source | Promise | Checked by |
|---|---|---|
| The brief | Durable join, one attempt, true bytes, bounded cancel, nothing lost | All three loads; the simulation |
| The brief | A spawn is refused for oversized arguments, a missing capability or no eligible node, and says which | The harness; the second load |
| The brief | A cancel of 20,000 tasks, a cut of 30 s, and 5,000 readers of one snapshot | The runs on 1,020 nodes |
| guarantees.md | Kept jobs, keys, pins and logs stay; a reused result is the true one | The harness; the first load |
| guarantees.md | Tasks restart in 2 s after a kill, and 5 s after silence | The harness, which could judge only four restarts |
| native.md | A command's streams, code and files are those of one accepted attempt, with their links and modes, and every join agrees | The second load |
| native.md | It is reused only if all that it read, listed and missed is the same, and never after a failure | The harness; the second load |
| native.md | It fails if any process runs out of memory. An imported image runs, with its variables. | The second load |
| security.md | A cancel stops all its processes, even detached ones on a paused node | The second load, which watches the host's processes |
| ninja.md | A build leaves what a clean one would, after an undeclared input's edit, a tampered output, a turn of Ninja, Ctrl-C or a kill. It fails if a step does. | The second load |
| ninja.md | A step's side effects come back once, and later steps saw that same attempt's files | The second load |
| ninja.md | With nothing to do it changes no file, and Ninja then has no work. A private file's bytes are not sent. | The second load, which searches the nodes' disks |
| operating.md | A result is in two racks. A rack may be lost with its disks, and jobs carry on. | The second load |
| operating.md | A pool's nodes join by one token, may all vanish, and are forgotten. Tasks wait for the pool, and its demand returns to zero. | The second load |
| operating.md | Every earlier release's folders open, and its modules run. A rolling upgrade fails no command. | `under_load.py`, `rolling.py`, and a cluster of b2310fb |
| operating.md | Quotas hold. A drained node may be wiped. Users cannot touch each other's jobs. | The harness; the first load |
| tools.md | 71 of WASI's 72 conformance tests pass | The suite |

**Only by the project's own tests, or scripts of old bugs:** revocation, fair shares, quarantine, hostile users, the web page, metrics, `image capture`, `--map-path`, and jobs' expiry.
**Not at all:** real power loss, clocks that drift, suspended machines, a real compiler under faults, and `kiln ninja` beside a collector that frees inner results early.

The second load has eight steady nodes in four racks, and a pool of four, each in its own network namespace. Five users build, nine run or cancel native commands, and five run the first load.
Its 20 kinds of fault include killing, wiping, pausing and cutting off a rack, the same for the pool, and losing both together. Each run of a command stamps what it writes with the time,
so the record shows which attempt each byte came from. The checker was also given one forged record against each of 28 rules, and caught them all.

## Every run

Release builds, on one shared machine of 32 cores. Its load average was mostly from 100 to 300.

| Commit | Run | Result |
|---|---|---|
| d39fd43a | The second load, seed 101003, for 480 s | **Failed:** one of 787 builds stopped with an error. Nothing else was violated, in 23 faults, 641 commands, 390 cancels and 807 other jobs. |
| d39fd43a | The harness as below, as a control | Stopped after six minutes with no verdict, because the machine was as busy as before. |
| d39fd43a | That control, for the 13 minutes that were left, at a load of 43 to 123: 171 faults, 10,522 jobs | Every promise held. |
| d39fd43a | The second load, seed 101004, for 230 s. Nodes began on f6924c3, each restart upgraded one, and a third of the calls used the old client. | 209 builds, 388 commands and 208 cancels were right through 11 faults. **Three lesser rules failed.** |
| d39fd43a | The conformance suite, the cluster of b2310fb, `under_load.py` and `rolling.py` with seed 101032, and eight scripts about `kiln exec` | All held. |
| f1f9ceeb | The harness, seed 101011, for 30 minutes on 100 nodes: 262 faults of 24 kinds, 5,915 jobs, 116,088 reads, 46 zombies, 4,092 cancels | **Failed:** 245 finished tasks ran again, and two drains timed out. |
| f1f9ceeb | The first load, seeds 101021 to 101023, for 10 minutes each: 105 faults, 7,893 jobs. The first seed's module was built with b2310fb's SDK. | No violation, and no missed deadline |
| f1f9ceeb | The second load, seed 101002, for 520 s: 27 faults, 722 builds, 682 commands, 411 cancels, 855 other jobs | No violation. The last process out of reach stopped after 5.5 s. |
| f1f9ceeb | The simulation, from seed 10100000: 2,000 of `faults`, 400 of `rush`, 2,000 of `changes`, 6,000 of `consensus`, 900 of `half-working`, and 540 of the store's | **Four of 11,840 failed.** |
| f1f9ceeb | The scripts of 134 earlier bugs, without their controls | 132 hold, and two are outdated. |
| f1f9ceeb | WASI's conformance suite, at de056c60 | 71 pass, beside the one stated exception. |
| f1f9ceeb | A cluster of b2310fb, with a user, a quota, pins, a key, a live job and a file named `.kiln-hard-links`; and its project and module | All opened whole, and ran. |
| f1f9ceeb | `under_load.py` from b2310fb, and `rolling.py` from 91f6ce3, seed 101031 | 246 uploads and jobs were whole. No command failed. |
| f1f9ceeb | The README's commands in a fresh clone, as root, except `cargo xtask test`; and the tutorial's | All worked. |
| f6924c3 | The 134 scripts | 131 held, two are outdated, and one timed out. |
| f6924c3 | The harness, seed 101010, for 150 s on 100 nodes | **Failed,** by a fault of its checker. |
| f6924c3 | The second load: 40 s with no faults, and seed 101001 for 520 s | **Both failed:** two wrong rules, and one small bug |
| f6924c3 | The conformance suite, and the cluster of b2310fb without that file | As above |

    kiln-faults run --seed 101011 --commands --native --large-guests --quotas --archives --caches --rebuilds --edits --pins --every-kind --slow --late \
        --nodes 100 --shards 4 --slots 2 --largest-result-bytes 200000 --duration 30m

## What failed

### The long run

The 245 tasks had returned, and were run again although no injected fault excused that. The other four promises' checkers found nothing, and every job ended.
They came in about a dozen bursts, of which the largest three had five sixths. In those, leaders stepped down every few seconds, and wrote off healthy nodes as silent: 6,501 times in the whole run, real cuts included.
One handed over its shard because it was starved. Nearly all of the tasks had not yet been able to store their results. The two drains fell in such spells too, and `kiln` then reported shards with no quorum.
One cancel took 28 s to be acknowledged.

The load average was from 150 to 360 at every burst. It was a mistake to run the other checks and several compilers beside it: the kernel shares processors between sessions, and all 100 nodes were in one.
As a control, the same seed and flags ran once for 13 minutes at a load of 43 to 123. It had no violation, where the first 13 minutes of the failed run had about 150. That supports the cause, but is no run of 30 minutes.

The run stands as failed. It shows [a known issue](../docs/known-issues.md): on a starved machine Kiln takes healthy nodes for lost, and repeats their work.

### One build on d39fd43a

The client's packets to one node were being dropped. After 18 s, `kiln ninja` stopped with "the upload stalled for longer than the cluster keeps an unfinished one". The next build was right.
The load sets `store.hold_ms` to 10 s to keep the collector busy, where the default is two minutes. The first load's checker excuses just this error under a short hold. The second's has no such excuse, and was not given one afterwards.
Whether a cut of over two minutes does the same under the default was not tried. The client could upload again by itself.

### Old and new clients in one folder

Seed 101004 broke three rules that were written for one release. None of them is about an answer.

| Rule | What happened | Cause |
|---|---|---|
| A build with nothing to do runs nothing. | 58 of 101 ran steps again. | Those were exactly the 58 that followed a build by the other release, whose record of the folder has another version. |
| At most one vanished node is remembered. | Two were. | One was of each release, and their platform labels differ. |
| An idle cluster has no demand. | It reported 113 tasks. | A node of f6924c3, which has that bug, still led a shard. |

### Four simulated seeds

Each gave up waiting, and so did not reach its last checks. The causes are read from their logs. No scenario was changed, so all four still fail.

| Scenario and seed | What happened | Cause |
|---|---|---|
| `faults` 10101969 | In a shard of three, one replica was moved. Another's fsync failed 1.6 s later, and it then had to hear from the old address. | The stated limit of a shard of three, which needs `force-recover`. The simulated operator would run that, but looked while the leader had not yet stepped down. |
| `changes` 10100869 and 10101745 | A moved node's original ran again, and was a voter until it was stopped for good. | Kiln replaces a lost replica after 45 s, and the scenario waits just 45 s. In the second seed the replacement had begun. In the first it was 21 ms overdue. |
| `consensus` 10101285 | A shard was forced down to a node that was draining, and moved wholly to two others within a second. The client's commit never returned, although the shard had a leader. | **Not proved.** Probably the client knew of no node that could name the new members. |

### The harness's checker was wrong once

Seed 101010 reported two finished tasks that ran again. Each had returned a result that might pass its user's quota, and waited for a recount. Such waits took 3 to 5.5 s throughout the run.
Every node was killed 4.5 to 4.9 s into these two. The checker took any result for committed 2 s after its guest stopped.

It now excuses such a write if it was never offered, and its own node may have been lost within 5 s more and before the next attempt. That one case is looser than before, and all others are judged as they were.
Two independent readers checked the change, and each narrowed it. The same record then passed. The long run's record fails under both rules, with the same 245.

### The second load's first runs

One rule had guessed an error's code wrongly. Another required every vanished node to be forgotten, but operating.md says that the last one with a label that its pool lacks stays while a job is live.
The rule now allows exactly that, and was checked independently. That record also showed a real bug: an idle cluster reported 80 waiting tasks, and asked an autoscaler for 14 nodes. 18e9717e fixes it, and a new rule holds it.

### The scripts

| Script | Why it shows nothing | What replaces it |
|---|---|---|
| `half-caught-up-witness-loses-jobs` | It waits for a step that [changes of members](membership.md) no longer have. | Its port in `testing/known-bugs/fixed` at a632d0b4 |
| `ledger-twin-recomputations-hang` | A [fresh start](fresh-starts.md) gives the readers their data, which it takes for a sign that none was lost. A traced run showed both recomputations end, and the job succeed. | cli `two_tasks_that_each_need_one_writers_part_*` |
| `suspect-cancels-count-twice`, on f6924c3 only | Its 260,000 commits took over the runner's 15 minutes, on a busy disk. | It held on f1f9ceeb, in 641 s. |

## Assumptions that were bugs

The guarantees listed these as assumptions. Each could be avoided at some cost, so they are now among the known issues. The first two were shown on f6924c3, and the rest were read.

| Assumption | Why it is a bug |
|---|---|
| A program that compares files' times leaves one of them unread. | A step that read two files and copied the newer left the older in 4 of 10 builds. Giving real times to all but known compilers would be right, and would cost reuse. A command line that asks to compare times now gets them. |
| A pause counts towards a task's limit on time. | A command of 1 s with a limit of 2 s failed when its node was paused for 1.8 s. |
| A step can bear to run twice. | Its side effects happened twice. eef11e5d undid it first, but could lose a file, so ecaf35b1 removed that. |
| No step depends on a place that tools read in passing. | Such a step silently differs from Ninja's. |
| An image's file does not change through an open mapping. | `kiln put` notices just that. |
| Holders are back within six minutes, and disks have room within ten. | These time-outs fail a correct job. They stay in the guarantees, as limits. |
