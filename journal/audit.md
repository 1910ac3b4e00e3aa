# The audits

Each was done by someone who had written none of the code. The final check comes first. [That of d39fd43a](final-check.md) has its own file. [The table of tests](../testing/faults/coverage.md#what-the-fault-harness-cannot-check) says what they cannot check.

## The check of b26215dd

b26215dd is the last commit that changes the product. Its optimised build ran on one machine of 32 cores, beside CI and other checks, at a load average of 160 to 420.

**No run lost data, gave a wrong answer or started a cancelled task. But the 30-minute run failed, since two nodes were stopped by a signal of unknown origin, and so did one simulated seed.**
Three seeds that failed on earlier commits are not mended. Other tests found [uploads of secrets and wrong results](../docs/known-issues.md) that are still open.

### The runs on b26215dd

| Run | Faults | Work | Result |
|---|---|---|---|
| The recorded load, seed 44001, for 10 minutes | 33 | 818 jobs, 71,048 checks | Held |
| Seed 44002 | 31 | 581 jobs, 50,459 checks | Held |
| Seed 44003, with quick faults that restart tasks | 47 | 797 jobs, 127,873 checks | Held. One build succeeded, but its job was shown as failed. |
| The fault harness, seed 44011, for 30 minutes on 100 nodes, at a raised priority | 348, of 24 kinds | 18,693 jobs, 353,295 reads, 12,227 cancels, 23 zombies | **Failed:** two nodes exited. Every other checker found nothing. |
| 10,150 simulated seeds, in ranges from 44000000 to 45500000 | | 2,520 `faults`, 2,450 `consensus`, 1,750 `restarts`, 1,200 `relays`, 950 `changes`, 600 `failed-relay`, 425 `half-working`, 170 `rush`, 85 `waits` | **One failed.** |

    kiln-faults run --seed 44011 --commands --native --large-guests --quotas --archives --caches --rebuilds --edits --pins --every-kind --slow --late \
        --nodes 100 --shards 4 --slots 2 --largest-result-bytes 200000 --duration 30m

The three loads had 25 faults of relays, 11 of racks and 1,514 jumps of clocks. They included 326 Python jobs, 250 builds, 816 lookups of names, 721 starts that needed a seat, 508 races and 156 replays of parents with children.
The busy machine kept them small. They could judge no restart's deadline, and the harness only four, all after SIGTERM. In the harness, the slowest stop after a cancel took 0.06 s in reach and 2.0 s out of reach.

### What failed

| Failure | What is known |
|---|---|
| In the long run, n4 and n73 "died by themselves" 824 s in, with exit code 0. | Their logs show an orderly stop, 0.3 s apart, and a node begins that only on SIGTERM. The harness recorded sending none then, and no code of Kiln's sends a node one. Another program on the shared machine probably did, where process ids are soon reused. **The sender was not found, and the run stands as failed.** There was no time for another. |
| `relays` 45500179: the jobs took 93.4 s after the faults, where 90 are allowed. | One job ran for 42 s, and its retry for 51 more. No slot stood idle beside a waiting task. It is the limit that `faults` 41002564 met, [below](#before-the-last-fixes). The seed did not reach its last checks. |
| A build succeeded, and its job failed with `time_limit`, since its client seemed to have gone. | This is among the known issues, so the checker only notes it. It happened to one of 247 builds, whose files were right. |

### Before the last fixes

The same checks ran on earlier commits, so that what they found could be fixed. The load average reached 630.

| Commit | Run | Result |
|---|---|---|
| 3f3517c7 | The recorded load, seed 41002, for 420 s: 29 faults, 1,188 jobs | **Failed: 140 of 438 lookups of a job's name gave an older job.** |
| 3f3517c7 | Seed 41003, for 360 s with true clocks and quick faults: 40 faults, 1,161 jobs | Held |
| 3f3517c7 | Seed 41004, for 300 s, with several disks wiped at once: 258 jobs, 23 recomputations | Held. It excuses lost finished jobs and new tries. The checker crashed on this record, and was mended. |
| 66327a3c | Seed 41005, for 240 s: 16 faults, 902 jobs | **Failed,** only on names again |
| dc3f165f | Seed 41006, unoptimised, for 100 s: 15 faults, 226 jobs | Held, with all 134 lookups of names |
| 3f3517c7 | The harness, seed 41011, for 6 minutes on 100 nodes: 50 faults, 765 jobs | **Failed:** seven finished tasks ran again. |
| 3f3517c7 | Seed 41012, for 15 minutes on 24 nodes with relays: 152 faults, 4,467 jobs | **Failed:** two finished tasks ran again. |
| 3f3517c7 | 5,000 simulated seeds from 41000000 | **Two failed.** |
| 66327a3c | 4,710 simulated seeds from 42000000 | **One failed.** |

| Failure | Cause | Now |
|---|---|---|
| A name meant an older job, with no error. With one of four machines 40 s fast, 26 of 40 joins by name were wrong, and none of 20 with true clocks. | The latest job was the one with the highest stamp, and each shard's leader stamped jobs by its own time of day. | Fixed by 7044bdff. Commands with no argument still go by those stamps between a user's machines. |
| `changes` 41001755: a moved node was shut out by its original. | The moved node's join had been proposed, and not yet committed, when the original said hello. `on_hello` waits for such a join only if the sender is itself arriving, so the original joined second and replaced it. A log line in a scratch build showed that. | **Open.** Without `hello.is_arriving &&` there, the seed passes. Nothing else was run on that change. The guarantees assume that the original stays stopped. |
| `faults` 41002564: the jobs took 91.3 s after the faults, where 90 are allowed. | One job's root and children were retried, and each new try repeats its uncached children, some of which take 11 s. Slots stood idle beside a waiting task for only 0.3 s. | **Open.** The scenario's limit is older than the rule for tries. |
| `half-working` 42004306: a leader on narrow links handed its shard over. | It was judged slow, for which it hands over by design. The scenario allows that only while a guest runs. Probably none did at that moment, which was not traced. | **Open.** It fails on 8381eb33 too, whose code is b26215dd's. |
| Finished tasks ran again in the harness. | In seed 41011, leaders took healthy nodes for silent 275 times in 20 s with no fault, at a load average of about 240. In seed 41012, two results were still unstored seconds after their tasks had ended, while leaders reported that they were starved. | The known issue of overloaded machines is the likely cause. Neither seed was run again on a quiet one. |

### The recorded load

It has 14 nodes in four racks, each in its own network namespace. Two are transient, three are relays, and all run native commands. About once a second, some node's time of day jumps to between 2 s and 200 days from the truth.
Ten users run Rust tasks and WASI commands, three run Python, two build a C project with `kiln ninja`, and three use names, public jobs and two licence seats. A separate program checks what they sent and got, with the nodes' traces.

Its old checker told attempts apart by their clocks, which a restart now replays. Those rules and the allowance for an unclear cancel were replaced. That change has had no second reader.

| Rule | Its terms |
|---|---|
| A result is the accepted attempt's. | A task that cannot spawn must have read its clocks in that attempt. A parent's reading may also be from an earlier attempt of the same try, if it came before any later attempt began. Only the listed attempt may be told that it was accepted. |
| A restart replays. | The attempts of one try spawn the same children in the same order. If a child ran before the restart, the parent's first reading is the old one. |
| Only a failure begins a new try. | It has no child of the old try, no old child finishes after it began, and no name of the old try shows. |
| A client's cancel bars a new try. | No task is retried above a cancelled step, and none is refused a retry unless a client cancelled one. |
| The log decides a race. | A timer never fires early, and never beats a child that was accepted in time. No timeout or deadline of an hour fires. |

One thing is less visible than before. A superseded parent's result that equals its replacement's in every byte is told apart only by the nodes' traces.

The checker was given the record of seed 44001 with 65 forgeries, one at a time, and caught them all. On an earlier record it caught 64. The last forgery lacked an attempt's number, and was corrected.

### The simulation's sabotages

CI sabotages the harness's 17 mechanisms, and none of the simulation's. So each rule below was broken in a scratch build of 8381eb33, whose code is b26215dd's. With no sabotage, that build passed the 24 seeds of each scenario that were used first.

| Sabotage | Seeds that failed |
|---|---|
| A client's cancel does not prevent a new try | 15 of 24 `restarts` |
| An abandoned try's children are not cancelled | 7 of 24 `restarts` |
| Markers are not given back; timers fire at half their time; the shard's clock is the time of day | All 24 `restarts`, for each |
| A replaced attempt's result is accepted | 2 of 24 `faults` |
| A restarted replica ignores its floor | 1 of 24 `consensus` |
| A rack may hold a majority | 20 of 24 `consensus` |
| A task may start without a permit | **None of the first 24 `faults`,** and then 5 of 392 seeds of five scenarios |
| A lost node's tasks are not restarted | **None of the first 24 `faults`,** and then 4 of 392, all of `changes` |

So `faults` does not hold the restart, probably because all its nodes come back.

### Packages, upgrade and old bugs

Another independent tester did these on b26215dd, and saw no loss, leak or wrong answer.

| Check | Result | Not checked |
|---|---|---|
| The README's commands, in a fresh clone | They worked, with the released binary put in place of the clone's own build. `cargo xtask demo` was right only with fewer tasks that sleep, and was stopped unfinished as written. | That build, and the first set-up of compilers and of Python |
| The main job outside the checkout | Right from the archive and from the wheel, with 5,200 tasks that sleep. So was Python's example, while three nodes were killed. | `cargo install --git` had not finished after 40 minutes under that load. One of the authors later installed 88d344b1 that way on the quiet machine, and the whole main job was right, in 33.7 s. |
| A cluster of a5f5ea1a with four live jobs | It opened whole. Three jobs ended rightly, and the one with a cancelled step failed and said why. Its module and project ran. | Native commands or a build folder across the upgrade, and a kill during it |
| The scripts of earlier bugs: 88 of 264 ran, with all those about data and files | None showed its bug. Five held only once they were adapted. Two of those, `store-failed-disk-counts-again` and `store-module-collected-while-waiting`, needed compression off to set up. | **176 were not run, among them all 81 about wrong answers.** Five could not set up or were too slow, and two passes probably prove nothing, since those scripts speak an old wire version. In scripts about builds, steps may have stayed local. |

Later, 43 of the 81 scripts about wrong answers were run. 38 held, and one needs an older program. The other four expect withdrawn behaviour, and were already listed as retired.

### CI

A fresh clone of b26215dd passed all of CI. A fresh clone of 88d344b1, which differs only in Markdown, **failed one scenario** while other work loaded the machine, and passed every other step.
In `a_hostile_user_holds_nobody_up`, two small jobs took 5.3 and 5.6 s, where 5 are allowed. The scenario was then sampled, three or six at a time beside the rest of CI, and was not changed.

| Build | The slowest small job in each run, s |
|---|---|
| CI's build of 88d344b1 | 1.8, 1.8, 1.8, 2.0, 2.1, **5.3** |
| b26215dd, optimised | 2.6, 3.4, 3.5, 3.6, 3.7, 4.0 |
| 3f3517c7, optimised, at the same time | 2.6, 3.2, 3.5, 3.5, 3.7, 3.7 |

So other work is not the whole cause, and the delay is older than the last changes. In the failed sample, the hostile user had filled the disks, and the small job's parent stalled for 3.8 s while nodes logged that writes waited for space.
CI's own failure came earlier in the scenario, during the floods of results and of logs, and was not traced. **This is open, and CI can fail by it.**

### What is promised, and what checked it

| Source | Promise | Checked by |
|---|---|---|
| The design, [guarantees](../docs/guarantees.md) | Durable join, one attempt, true bytes, bounded cancel, nothing lost | The load, the harness and the simulation |
| Guarantees | Tasks restart 2 s after a kill, and 5 s after silence. | CI's directed scenarios. The runs here could judge almost none. |
| Guarantees | Jobs, keys, pins and logs are kept. A deleted job is gone, and other users are refused. | The load and the harness |
| Guarantees, [SDK](../docs/sdk.md#restarts-and-new-tries) | A restart replays, and fails no task. A new try has new children. No time of day decides a timer or a race. | The load and the simulation |
| The design, SDK, [tools](../docs/tools.md), [native](../docs/native.md) | A result is reused only if all that its task observed is the same. A command's output is one attempt's. | The load and the harness, against models |
| [Python](../docs/python.md) | Async tasks keep the rules of Rust's. A native task's batches give each item's true result. | The load, with no packages |
| [Ninja](../docs/ninja.md) | A build leaves Ninja's files, fails when Ninja would, falls back when the cluster is down, and leaves Ninja no work. | The load, with real gcc, after edits, Ctrl-C and kills |
| Ninja, [security](../docs/security.md) | Private and generated files are not uploaded. | [Another test](last-designs-tested.md#which-files-kiln-ninja-sends), which **found uploads** |
| [Team](../docs/team.md) | A name means its latest job. Only public jobs are visible to others. A search is complete, a pinned job cannot be deleted, and no more tasks run than there are seats. | The load |
| [Operating](../docs/operating.md) | A result is in two racks. A rack may be lost with its disks, and so may all relays or transient nodes. A drained node may be wiped. Quotas hold. | The load and the harness. Only the simulation had two racks, moves and forced recoveries. |
| [Backups](../docs/backups.md) | A restore brings back users, revocations, pins and pinned jobs. | [Other tests](last-designs-tested.md#revocations-after-a-backup), with no faults |
| The design | Its targets for size and speed | Not this check: see [the figures](../docs/performance.md). |
| The brief | A mass cancel, cuts of 30 s, and 5,000 readers of one snapshot | [Runs on 1,020 nodes, and leaders' deaths on 6,000](final-scale.md). Every answer was right. A starved leader's death still doubles a release's time. |
| Operating, the README | A cluster, a project and a module of a5f5ea1a open and run. The README's commands and the packages work. | [Another tester](#packages-upgrade-and-old-bugs) |

**Only by the project's own tests:** refused spawns, handles as authority, the sandboxes, values that arrive exactly, revocation and expiry, pools, fair shares and priorities, quarantine, hostile users, `kiln exec -o`, a deadline that passes, the web page and metrics.

**Not at all:** real power loss, clocks that run at different rates, a client's wrong clock, a replay that differs on real nodes, a backup under faults, the store's simulation on new seeds, and runs of over 30 minutes.

### Promises that are weaker than at a5f5ea1a

The five promises are stated as before. This list comes from comparing the two manuals.

| At a5f5ea1a | Now | Why |
|---|---|---|
| A retry kept each child whose call was the same. | It repeats its uncached children. | [Guessing which child was meant](event-history.md) gave wrong answers. |
| After a client's cancel, a task above the step could still be retried. | It fails instead. So does a task after 32 unplanned tries. | A new try could run the cancelled step. |
| A timer was local, and `processor()` was always real. | A parent's timer takes two commits, and stands still while all its shard's replicas are down. `processor()` is replayed. | The log decides races. |
| A farm of two racks or machines went on without the smaller. | It stops when either is lost, until that returns or the shards are forced. | Going on could lose confirmed jobs. |
| Neighbouring releases could be upgraded while building. | Every node is stopped first. A live job begins a new try. | Mixed versions had wrong answers of their own. |
| Values with `tag`, `untagged` or `flatten` needed no `PartialEq`. | They need it, and cannot hold a NaN. | The old comparison let some change in silence. |
| `kiln ninja` noticed undeclared inputs, edited outputs and new compilers, and mended missing edges. | It runs only what Ninja would, and warns of a missing edge. | Running other steps destroyed edits. |
| Any step could run on the cluster. | Only compiles, links and archives do, unless `--remote` names others. Those find most variables unset. | What a script needs cannot be known. |
| Kiln searched files for secrets before it sent them. | It does not look inside a source. | The search was a guess. An allow-list replaced it, which [has known gaps](../docs/known-issues.md#secrets-that-are-uploaded). |
| A link could run on the cluster whatever made its objects. | It stays on your machine if an object was compiled there. Under `--image`, a compile that needs an unexplained generated file fails. | Generated files may hold keys. |
| `kiln exec -o` moved and removed files, and carried their attributes. | It only adds and replaces, and refuses a file with attributes or other hard links. | It could lose files. |
| A WASI program saw a time before 1970 as 1970. | The command fails. So does a native one that leaves an extended attribute. | Both changed data in silence. |
| Every failure exited with 1. | Bad usage, an unreachable cluster, a deadline and a cancel have their own codes. | CI must tell them apart. |
| No node carried all of another's sessions. | Above 250 nodes, a relay can read or delay them. A paused node's tasks can take 8 s to restart while most of a farm is late. | [Leaders could not serve so many connections.](relays.md) |
| An overloaded shard admitted more jobs. | A burst is more often refused as `overloaded`. | Its backlog outlasted the overload. |

Names are new, and have a cost of their own: a submit with a name waits until every shard has a leader.

## Format 9: the recorded check

A load of 16 users on seven nodes recorded what clients sent and got, while nodes, links and disks failed. A separate checker then read each record.
Each seed ran once, in a debug build, on one machine. **No rule was violated.**

| Commit | Seed | Run | Faults | Jobs | Later attempts |
|---|---|---|---|---|---|
| 2a465e4 | 91718 | 300 s on three shards, at a load of 53 to 130 | 19, each of another kind | 1,582 | 226 |
| 2a465e4 | 91721 | 130 s on six shards, with two slots a node | 8 cuts, pauses and stops | 543 | 109 |
| a1450e6, before it was rebased | 91701 | 150 s on three shards | 10 | 879 | 155 |

| Promise | Checks in the first run |
|---|---|
| Durable join | 4,284 that joins agree, 9,921 that what is kept can be read, and 25 that a result is on two disks |
| One attempt | 10,043 that one attempt is accepted, 1,259 that results come from it, and 1,876 of names |
| True bytes | 9,865 |
| Bounded cancel | 3,253 that nothing starts, 2,365 of stops in reach, 426 of stops out of reach, and 7 of quick acknowledgements |
| Nothing lost | 1,689 of jobs' outcomes, 1,752 of children's, and 4,321 that nothing runs again needlessly |
| Reuse and commands | 515 of builds, and 128 of WASI commands |

The checker was also given the first two records with a forgery against each of 36 rules. It caught 35 in each, and so called both trials inconclusive.
It missed a failed job's names in the first, and inner joins that disagree in the second. Each of those was caught in the other record. Why they were missed was not traced.

**Not checked.** These rules touch 81 of the 327 promises that were listed at bdb6977, at least in part. A restart's deadline could be judged only once at 2a465e4.
The load has no refused spawns, and none of the three failures at scale. Nor has it any of what has been promised since: native commands and their cancels, images, hard links,
`kiln ninja`, racks, and fresh starts after a lost result. Fixes that came after 2a465e4 were not in these runs.

The recorded load was run again on df70c06, after the last fixes: seed 91801, for 450 s, with 32 faults and 2,454 jobs. It found no violation.
Of 1,500 further seeds of the `consensus` simulation, run before the last two fixes to forcing, 5670 failed: the scenario took away both replicas of a shard that had just shrunk to two, so there was nothing to force.

## Format 8

Each new mechanism was read by someone who had not written it, and then tried on real processes. Each design's entry has the details. The fixes that came of this have had no second reader.

| Mechanism | Fixed | Left open |
|---|---|---|
| [Membership](membership.md) | A copy of a local cluster took over its original. | [A forcing that is overtaken](bugs/forcing-is-not-atomic.md), and [one kind of copy](bugs/copied-local-cluster-takes-over.md) |
| [The upgrade](formats.md) | A cached leaf could not be recomputed after it, and `kiln why` had two faults. | Recomputing an old command whose result has times in it |
| [Renewals](renewals.md), [blame](blame.md) and [the ledger's room](ledger-room.md) | Six, among them a panic on every replica, and a number that named the wrong task | Four, of which one is as at b2310fb |
| [Quotas](quotas-at-the-door.md) | One user could fill the farm. | Two ways in which a restart fails a job |
| [Values](values.md) | Four kinds of sound value were refused. | Two faults of a buffered `f32` |
| [Times](file-times.md) and [randomness](randomness.md) | Three | `make`, and tasks that use `ahash` |
| [Stand-ins](stand-ins.md) and [carrying](carrying.md) | Six, among them another program's new file being deleted | Races with other programs in the output folder |
| [Native tools](native-tools.md) and [images](images.md) | Ten | Three that the author knew of |

Nearly all of these were faults of the new code, and none had been found by its author's tests or by random faults.

| Check | Commit | Result |
|---|---|---|
| The independent load and checker, for 450 s (seed 80117): 29 faults, 2,340 jobs | 180610c | No violation |
| An upgrade from b2310fb under load, with nodes killed before and midway | 2464883 | 251 uploads and 248 jobs were whole. |
| `bench/run.py release --profile thousand --kill job-leader --drain --after-s 5 --seed 70101`, three times in turn with b2310fb, on an idle machine of 32 cores | 180610c | Every answer was right, and every drain ended. 43.7, 40.5 and 37.7 s, against 47.1, 45.9 and 41.1. The free farm takes 37.8. The ranges overlap, so that is no gain. |
| The older scripts about lost data and wrong answers, and some about progress | 180610c | All that ran hold. The rest were not run on this code, nor were the controls. |

The fault harness then found one more, which no author had run it for: [a node behind a forwarder waited for itself at each start](bugs/node-waits-for-its-own-answer.md).
And the sabotage of observation no longer broke anything, since a command that asks for a file's time now depends on all its bytes. It now disables that record too.

**What the fixes cost.** `bench/run.py release commit warm --seed 70102`, and then `tiny chain`, on 2464883 in turn with b2310fb, in seconds. The host was noisy in the second round.

| | b2310fb | Format 8 |
|---|---|---|
| `release`, cold | 32.1, 33.4, 33.7 | 33.8, 36.3, 32.7 |
| `commit` | 5.2, 4.8, 5.0 | 5.0, 5.4, 4.9 |
| `warm` | 30.6, 33.5, 29.7 | 31.1, 32.0, 30.7 |
| `tiny` | 1.02, 1.33, 0.84 | 1.00, 1.12, 0.93 |
| `chain` | 2.65, 3.66, 2.38 | 3.21, 4.48, 2.87 |

`chain` is a fifth slower in every pair, and the whole took 2.8% more processor time. The cause has not been traced. Reading values back and seeding each task are the first suspects.

## Found by reading since

An independent reader went through the whole journal for [promises that are known to be broken](../docs/known-issues.md). Three remarks under "Left" or "Still open"
turned out to be wrong answers or lost data, and no checker looked for any of them. Each got a test that failed before its fix.

| Bug | Test |
|---|---|
| [A put gave the handle of a file's old bytes](folders.md#writes-through-a-mapping), after a write through a memory mapping. | cli `a_put_notices_writes_through_a_mapping_*` |
| [A job succeeded although what its child had published was lost.](borrowed-bytes.md#names-that-children-publish) | cli `a_lost_blob_that_a_child_published_*` |
| [A name outlived a part of its object](collection.md#not-believing-clients), if a hostile client had stored it in a cycle of packs. | store `packs_in_a_cycle_*` |

## The audit of 1ca3d52

Release builds, on new seeds. The runs on separate machines and the seeded runs were made independently. The author of the last two fixes started the runs on 100 nodes, the simulation, the fuzzers
and the repeat of seed 20223, with the same checkers. The audit began at 3d64195, and began again after seed 20223 failed. NEW and ALL are [as below](#the-runs).

| | 100 nodes on one machine | Restarts | Power loss | 1,000 nodes |
|---|---|---|---|---|
| Seed | 20231 | 20226 | 20202 | 20210 |
| Machines | 13 cores of a busy one | One of 6 cores | 5, of three cores | 100, of which 83 had two cores |
| Minutes | 30 | 5.5 | 15 | 2.4 |
| Faults | 452, of 22 kinds | 51 | 46 | 2 |
| 1. Repeated joins; reads while a node was dead | 56,643; 21,783 | 6,776; 2,444 | 23,329; 7,528 | 6,263; none |
| 2. Accepted attempts; zombies | 89,199; 27 | 13,286; 98 | 40,401; 56 | 11,540; 161 |
| Rebuilds compared with and without reuse | 3,108 | none | 915 | 234 |
| 3. Reads by clients | 287,047 | 28,604 | 117,070 | 31,829 |
| 4. Cancels by clients; by guests | 1,580; 4,353 | 182; 557 | 633; 1,817 | 224; 702 |
| Slowest stop in reach; out of reach, s | 1.43; 9.0 | 0.73; 3.2 | 0.75; 8.4 | 0.12; 4.5 |
| 5. Jobs that succeeded; restart deadlines judged | 11,776; 4 | 1,789; 142 | 7,002; none | 1,609; none |
| WASI commands that ran; guests near 4 GiB | 2,362; 238 | 393; 43 | 869; 86 | 147; none |
| Writes held to a quota; refused. None is excused. | 1,332; 8,157 | 224; 1,503 | 243; 4,028 | 8; 824 |
| Small jobs beside an attack, and the slowest, s | none | none | 711; 1.8 | none |
| Violations | none | none | none | none |

    kiln-faults run --seed 20231 NEW --rebuilds --edits --every-kind --slow --nodes 100 --shards 4 --slots 2 --largest-result-bytes 400000 --duration 30m
    kiln-faults run --seed 20226 NEW --restarts --nodes 5 --duration 330s
    kiln-faults load --cluster PLAN --out RECORD --seed 20202 --duration 925s --users 4 --largest-result-bytes 1000000 \
        --hostile --rebuilds --edits --commands --large-guests --quotas --archives
    kiln-faults load --cluster PLAN --out RECORD --seed 20210 --duration 145s --largest-result-bytes 1000000 --rebuilds --edits --commands --quotas --archives
    kiln-sim --seed 4100000 --count 102000      # in parts; every seed passed

The power losses and cuts came in the same order as in the last audit, with other victims. Beside the load on 1,000 nodes, four replays ran in turn, and every answer was right:

| Replay | Fault | Result |
|---|---|---|
| A cold `release` of `thousand`, with 293 everyday jobs | Two machines, one with shard 0's leader, were cut off for 31.5 s. | 1.27x the free farm, and an everyday p99 of 3.1 s. Its 66 zombies had stopped 8.7 s after the cut. |
| `cancel`: 32,101 tasks | none | Acknowledged in 248 ms. The last attempt stopped 1 ms later. |
| `cancel`: 30,821 tasks | Three machines were cut off 3 s before it. | Acknowledged in **1,014 ms**, against 285 before a cancel waited for probes. The 388 attempts that were cut off had stopped 4.5 s later. |
| `hot` | none | No second attempt, and no node lost. **2.24x** the free farm, on 236 cores where the last audit had 372. |

Each fuzzer ran for an hour at 3d64195, and found nothing. In millions of inputs: `records` 351, `packs` 130, `observations` 101, `replica_files` 100, `consensus_wire` 44, `kv_wire` 42,
`store_wire` 41, `protocol_wire` 39, `wasi_calls` 21, `segments` 13, `modules` 3.7 and `wasi_files` 0.8.

Just before the last fix these held too: seeds 20201 (power loss on 7 machines), 20220 to 20222, 20224, 20225 and 20230 (100 nodes), and 8,000 simulated ones. Every changed test was checked independently, and none was loosened.

### What failed on the way

| At | Failure | Since |
|---|---|---|
| 3d64195 | Seed 20223 (`ALL --nodes 9 --shards 3 --duration 6m`), isolation: a small job took 5.12 s beside a flood of the log. | [Lessened, and not bounded](fair-shares.md#a-flood-from-many-nodes). The seed held once at 1ca3d52, but on another machine, and its faults may not have met the flood again. |
| ad82dd6 | A rehearsal on 50 nodes: three tasks finished, and were run again. Just after a cut healed, their results were not offered for over 2.6 s. No answer was wrong. | **Not traced, and not known to be mended.** |
| While quotas were changed | Seeds 20102, 20104 and 20110 missed deadlines for a cancel, restarts and a small job, at a load average of 70 to 360. | **Not cleared.** The load is the likely cause, which was not shown. |
| 82dee5b to 1ca3d52 | The test of a guest that copies 4 GB stopped 2.2, 7.3 and 2.8 s after its cancel, in three of nine runs beside compilers or fuzzers. | **Not changed.** Guests' threads have a low priority, so other programs probably starve them. |
| 4f85729 | `kiln cluster up` gave up after 0.3 s on a port that was still held, and the start permit's sabotage went unnoticed. | Both are mended. |

The README's commands were last run in a fresh clone at d79d927.

## The audit of 451174d

It was done independently, on release builds of **451174d**, with seeds that had never been used. No run gave wrong bytes, changed a result, showed a superseded
attempt, started a cancelled task or lost a job. Every run on real processes held. **Two simulated seeds of 102,000 failed, and one of them broke the 2 s of promise 4.**
Both were mended in **723199f, which has had [only part of an audit](#what-723199f-has-been-through).**

| | 100 nodes on one machine | Seven seeded runs | Power loss | 1,001 nodes |
|---|---|---|---|---|
| Machines | 32 cores, at a median load of 99 | Each alone on 8 cores | 7, with one node each | 91, with 11 nodes each |
| Minutes | 30 | 48 | 17, with faults for 15 | 3.6 |
| Faults | 444, of 22 kinds | 555 | 36 | 2 |
| 1. Repeated joins; reads while a node was dead | 119,545; 38,335 | 57,869; 15,280 | 32,688; 8,618 | 9,915; none |
| Packs seen collected; trimmed; pruned | 995; 1,178; 2,713 | 3,238; 7,218; 2,049 | 424; 2,361; 1,146 | not checked |
| Joins of archived jobs; of deleted ones | 4,977; 2,834 | 6,180; 3,519 | 2,172; 1,238 | 630; 365 |
| 2. Accepted attempts; names | 166,698; 360,450 | 129,914; 322,680 | 66,863; 155,505 | 18,374; 41,871 |
| Zombies; speculative attempts; repeated submits | 53; 3,185; 990 | 721; 889; 445 | 95; 509; 321 | 146; 385; 83 |
| Rebuilds compared with and without reuse | 4,084 | 3,311 | 1,416 | 392 |
| 3. Reads by clients, besides every guest's | 522,818 | 305,195 | 174,897 | 50,303 |
| 4. Cancels by clients; by guests | 4,023; 11,697 | 1,765; 4,831 | 1,176; 3,699 | 415; 1,189 |
| Slowest stop in reach; out of reach, s | 0.98; 6.2 | 0.82; 6.4 | 0.53; 6.5 | 0.09; 6.95 |
| Slowest acknowledgement, which has no deadline under faults, s | 6.2 | 13.7 | 14.1 | 0.77 |
| 5. Jobs that succeeded | 25,406 | 18,304 | 11,130 | 2,602 |
| Restart deadlines judged | 14 | 532 | none | none |
| Slowest restart after SIGTERM; a kill; silence, s | 0.05; 0.10; 3.9 | 0.08; 0.66; 4.0 | | |
| WASI commands that ran; were reused | 2,509; 622 | 2,924; 674 | 1,127; 236 | 240; 61 |
| Guests near 4 GiB that finished; were stopped | 181; 95 | 203; 172 | 62; 28 | none |
| Writes held to a quota; refused; excused by a fault | 533; 8,290; 781 | 489; 11,622; 887 | 202; 4,827; 98 | 8; 1,258; 5 |
| Damaged or old caches; reuse stores | 752; 395 | 99; 161 | with their disks | none |
| Attacks; small jobs judged beside one alone | none | 472; 90 | 317; 971 | none |
| Sick nodes quarantined; small jobs beside one | none | 22; 1,091 | none | none |
| Violations | none | none | none | none |

`kiln-sim --seed 2200000 --count 102000`, run in parts, had 2,043,514 faults, 2,517,150 jobs and 2,465,583 cancels.

### The runs

Each seeded run is `kiln-faults run --seed SEED FLAGS`. NEW stands for `--commands --large-guests --quotas --archives --caches`, and ALL for
`NEW --hostile --rebuilds --edits --every-kind --slow`. The audit began at 6b6c07f, and began again after its one failure. No seed was run twice on the same code, except to read a failed simulation's log.

| Flags | At 6b6c07f | At 451174d | At 723199f, for 8 minutes |
|---|---|---|---|
| `NEW --rebuilds --edits --every-kind --slow --nodes 100 --shards 4 --slots 2 --largest-result-bytes 400000 --duration 30m` | 19101, abandoned | 19201 | |
| `NEW --restarts --nodes 5 --duration 12m` | 19111 | 19211 | 19311 |
| `ALL --duration 6m` | 19112, 19115 | 19212, 19215 | 19312 |
| `ALL --nodes 9 --shards 3 --duration 6m` | 19113 | 19213 | 19313 |
| `NEW --slow --rebuilds --edits --nodes 4 --shards 3 --duration 6m` | 19114 | 19214 | 19314 |
| `NEW --restarts --rebuilds --nodes 5 --shards 3 --duration 6m` | 19116 | 19216 | |
| `--hostile --rebuilds --edits --every-kind --nodes 9 --shards 3 --duration 6m` | 19117, 19002 | 19217 | |
| `NEW --slow --hostile --rebuilds --edits --duration 5m` | 19017 | | |
| Power loss | 19120 | 19121 | |
| 1,001 nodes | | 19130 | |

All that ended held. The nine short runs at 6b6c07f had 741 faults and 24,122 jobs, and judged 643 restart deadlines. Seed 19101 was killed after 13.5 minutes and 198 faults, because its code had been superseded.
Its record fails the check: 20 jobs were still open, all from its last 15 s, and the cluster had not settled. It shows nothing else.

**Power loss.** Each machine had four cores, and its node `--shards 3 --slots 16 --disk 6GiB --memory 8GiB`. A power loss dropped all that was not fsynced. A probe on each machine measured the timeline.

    kiln-faults load --cluster PLAN --out RECORD --seed 19121 --duration 1020s --users 6 --largest-result-bytes 1000000 \
        --hostile --rebuilds --edits --commands --large-guests --quotas --archives

All seven machines lost power at once 8 times, and one machine 10 times. Three times it came back with an old disk, and three times with an empty one. There were also 4 cuts of up to 55 s, 4 one-way cuts, and two each of splits,
pauses, SIGTERMs, slow links and slow disks. Seed 19120 had the same faults in the same order, and 10,577 jobs. Its slowest stop out of reach took 9.95 s, where 10 s is promised.

**1,001 nodes,** on four-core virtual machines, with 4 shards and 6 slots a node. Four replays ran in turn, with `--compute sleep`, beside this load. Every answer was right.

    kiln-faults load --cluster PLAN --out RECORD --seed 19130 --duration 215s --largest-result-bytes 1000000 --rebuilds --edits --commands --quotas --archives

| Replay | Fault | Result |
|---|---|---|
| `hot`: 5,000 tasks on a cold 8 GB snapshot | none | No second attempt, and no node lost. It took 1.49 times as long as on the free farm, which misses the target of 1.25. |
| `cancel`: 27,301 tasks | none | Acknowledged in 363 ms. Every attempt had stopped by then. |
| `cancel`: 24,221 tasks | Three machines were cut off 3.4 s before it. | Acknowledged in 285 ms, with no later start. The 360 attempts that were cut off had stopped 5.1 s later. |
| A cold `release`, with 338 everyday jobs | Two machines, one with shard 0's leader, were cut off for 30.6 s. | Its 40 zombies had stopped 8.7 s after the cut. They publish no names, so only the answers and their stops judge them. |

**Fuzzers,** built at 6b6c07f. None of them links the scheduler, which is all that 451174d changed.

| Time | Millions of inputs | Found |
|---|---|---|
| An hour each | `records` 382, `observations` 140, `replica_files` 102, `kv_wire` 78, `store_wire` 46, `segments` 20, `wasi_files` 2.1 | nothing |
| 30 minutes each, in two processes. A first try was lost with its machine after 35 minutes, for no known reason. | `packs` 94, `consensus_wire` 41, `protocol_wire` 36, `wasi_calls` 22 | nothing |
| 2.5 minutes, and then 75 over eight processes that were restarted after each panic | `modules` 3.8 | 9 panics, all in the test's own code |

**Sabotage.** At 6b6c07f all 15 sabotages were caught, each by its promise's checker. Six are new, and cover each new checker: reads of mounted files (`TrueCommands`), the quota (`Quotas`),
the archive's index (`DurableJoin`), the observation of reads (`TrueReuse`), and the reopening of the cache and of the reuse store (`WarmRestart`). No sabotage aims at large guests, at an archived job's key or at a deleted job.

### What failed

| At | Failure | Cause | Since |
|---|---|---|---|
| 451174d | Simulated seed 2281069, **promise 4**: a guest on a node in reach stopped 2.58 s after the acknowledgement. | A new leader's fsyncs were slow, so the node's session could not open, and no stop could reach it. The guest ran until its lease ended. | [Mended](leases.md#a-node-that-is-in-reach-and-has-no-session) in 723199f. The seed now acknowledges at 14.6 s, after the stop. |
| 451174d | Simulated seed 2238491: slots stood idle for 15.5 s, where 15 s is allowed. | A node that had led both shards moved to a new address. Three times in a row it asked its own old address who leads, and so was out of service for 16 s. | 723199f asks each address once in a round. The seed wastes 1.7 s, but its history may have diverged. |
| 6b6c07f | Simulated seed 2021546, the only one of 102,000 from 2000000: slots stood idle for just over 15 s. | A healthy node of five was taken for slow, and got no work for the last 24 s. | [Mended](leaders.md#waiting-beside-a-node-that-is-only-taken-for-slow) in 451174d. The seed wastes 5.0 s. |
| 6b6c07f | `fuzz_modules` panicked. | The test took the first entrypoint of a module that had only embedded modules. | The test was mended in 723199f, and has not had a long run since. |
| 7aa9a23 | Seed 19002: a drain took over 75 s. | Copies that the catalog did not list were reported only by the next scrub. | Mended in 43a95b3. The seed held at ca38ecf and at 6b6c07f. |
| 7aa9a23 | Seed 19017, isolation: one small job of 291 took 6.26 s, and was 0.2 s late. | Its put took 3.3 s beside a half-connected node. Puts ignored quarantine, which is the likely cause but was not shown. | Changed in 872fba3. The seed held at 6b6c07f. |

Before the audit, 15 other seeded runs and 24,000 simulated seeds held, from 7aa9a23 on. Of two short trials of power loss, the first showed four violations because the probe had missed the start of a cut.
It held once that span was added from the faults' own log, and the second held with a mended probe.

### What 723199f has been through

- `kiln-sim --seed 2400000 --count 102000`, run in parts: every seed passed, with 2,043,958 faults and 2,468,356 cancels. The three failures above came from 204,000 seeds, so this alone says little about the fixes.
- The four seeded runs above held. They had 361 faults, 12,450 jobs and 4,436 cancels, and judged 262 restart deadlines. The slowest stop took 0.82 s in reach, and 9.5 s out of reach.
- CI passed, and caught all 15 sabotages.

It has **not** had the run on 100 nodes, power loss, the run on 1,001 nodes or the fuzzers. Its two changes were read independently, and three limits were found:

- A cancel waits for a node only once the leader has that node's hello. A healthy node that is still looking for the leader, as in seed 2238491, stops its guests only when their lease ends.
- A node that sends a hello and then dies holds up every cancel in the shard, for up to 8 s instead of 1.5 s.
- The new test covers only the table of fences. No test fails if the leader ignores a hello again, or if a search asks one address twice.

All three were [mended in eb34f87](leases.md#a-node-that-is-in-reach-and-has-no-session).

### What was not checked

[The table of tests](../testing/faults/coverage.md#what-the-fault-harness-cannot-check) lists the promises that no record can show. Besides those:

- The run on 100 nodes had no hostile user, crash loop or half-connected node. Separate machines had no drain, crash loop or half-connected node.
- The run on 1,001 nodes was on 91 machines, not 100. It had only cuts: no kill, power loss, damaged disk or hostile user.
- The quota's checker excused most accepted writes, because a fault was near. In the short runs at 6b6c07f, one user kept 3.1 times their quota.
- **The promise about quotas was narrowed during this audit,** in a649799, after a reading of the code. It allowed an overshoot while shard 0 has no leader. That edit allowed one through any node that cannot reach that leader, which is what the code does. It has been undone: the promise stands, and [the code has since been changed to keep it](quotas.md#while-shard-0-is-out-of-reach).
  Eight of the records were also checked by the older wording, and showed no violation.

### Fault tests that others changed

Checked independently, from 7aa9a23 to 723199f. No limit, workload, seed or checker was loosened.

| Change | As strict? |
|---|---|
| The simulation and the crates' tests | Yes. Compared token by token, they differ in names, labels, moved code and added tests. |
| The harness's new flags | Yes. Without them a seed draws the same faults and users. `load --editors N` became `--edits`, with the three users that seeded runs always had. |
| Slow disks and links | Yes. They excuse no failed read and no late stop. Like any other fault, they keep a nearby restart or small job from being judged. |
| `fuzz_modules` skips the run of a module that has no entrypoint | Yes. The module is still inspected and loaded, and the same outcomes are required. |

## Checks at 14b12ad

These were done independently, on release builds of **14b12ad**. Each run was `kiln-faults run --seed SEED --duration 6m`, alone on an
eight-core virtual machine. All seeds but 73117 were new, and none was run twice. No run gave wrong bytes, changed a result, showed a superseded
attempt, started a cancelled task or lost a job. **Three runs of 13 failed, and four seeds of the simulation. All four causes have been
mended since.**

| Seed | Flags | Faults | |
|---|---|---|---|
| 73117 | `--hostile --rebuilds --every-kind` | 74 | Held |
| 18211 | `--hostile --rebuilds --edits --every-kind` | 76 | **Failed** |
| 18212 | `--rebuilds --edits --every-kind` | 89 | Held |
| 18213 | `--hostile --edits` | 97 | Held |
| 18214 | `--edits --every-kind --nodes 12 --shards 4 --slots 12` | 106 | Held |
| 18215 | `--rebuilds --edits --nodes 5 --shards 1` | 116 | Held |
| 18216 | `--rebuilds --edits --nodes 4 --shards 3` | 110 | **Failed** |
| 18217 | `--edits --every-kind --set store.hold_ms=2000` | 90 | Held |
| 18218 | `--hostile --rebuilds --edits --every-kind --nodes 9 --shards 3` | 76 | Held |
| 18219 | `--every-kind` | 112 | Held |
| 18220 | `--hostile --rebuilds` | 91 | Held |
| 18221 | `--hostile --edits --every-kind` | 93 | Held |
| 18222 | As 18211, for 5 minutes, with compaction logged | 64 | **Failed** |

| Promise | Checked in those runs | Violations |
|---|---|---|
| 1. Durable join | 79,730 repeated joins; 21,345 reads while a node was dead; 7,523 packs seen collected, 8,941 trimmed and 3,092 pruned; 4,951 rebuilds compared | none |
| 2. One attempt | 195,340 accepted attempts; 500,907 names; 984 zombies; 1,360 twins; 733 repeated submits | none |
| 3. True bytes | 497,960 reads by clients, and every guest's | none |
| 4. Bounded cancel | 2,507 cancels by clients and 8,030 by guests; slowest stop 0.67 s in reach, 9.8 s out of reach | none |
| 5. Nothing lost | 25,569 jobs that succeeded; 93 restarts after a kill or SIGTERM, the slowest in 0.25 s; 75 after silence | one late restart |
| Isolation and quarantine | 827 attacks; 2,383 small jobs; 44 sick nodes | none |

`kiln-sim --seed 1840000 --count 20000` had 399,914 faults and 493,865 jobs.

| Failure | Cause |
|---|---|
| Seed 18216: a task restarted 5.44 s after its node went deaf, where 5 s is promised. | Its leader handed the shard over, only to spread leaders, 0.6 s before it would have suspected the node. The successor waited 2 s afresh. Any transfer now waits while a node is overdue. One for slowness waits for at most 1.75 s, since to a starved leader some node may always be overdue. |
| Seeds 18211 and 18222: only 3 and 4 packs were pruned, where a run needs 5. | Beside the hostile and the greedy user, a round of compaction grew from 5 s to 37 s in seed 18222. Pruning takes two rounds under one leader, and after the first none lasted that long. Timing its phases showed that nine tenths of a round went to listing jobs and packs, a page at a time, and little to marking. A new leader now completes the last one's round, and shards are listed at once. With only the first change, seed 18211 pruned 132 packs. That run failed isolation 59 times, on a shared machine whose disk hung for over 10 s with no fault injected. |
| Simulation, seeds 1846474, 1847680 and 1847829: slots stood idle for 32 to 54 s, until the jobs had ended on one node. | The leader had moved to an address that is not among the `contacts`, and then the other contacts restarted. A leader announced itself only at first, so they never found it. It now reminds them, and the three seeds pass. |
| Simulation, seed 1853473: slots stood idle for 19 s, where 15 s is allowed. | One node of three was taken for slow, and got no work while dozens of tasks waited. Only a backlog within one job counted as a reason to use it. The jobs that go before a task's own now count too, and the seed wastes 0.5 s. |

**Earlier**

- At e4083c7, nine seeds and one run on seven machines held. Seed 73117 failed isolation nine times: after all nodes were killed, there was no leader
  for 8.4 to 9.7 s. [Restarts are faster now](restarts.md).
- Seed 16103, with `--hostile --edits` at a load of over 100, failed in two ways. A crash loop interrupted tasks four times, where three are allowed, because
  [a shard was handed to the sick node](sick-nodes.md#seed-16103). That is fixed. And 13 small jobs took up to 10 s, while fsyncs took up to 0.7 s.
  The disk is the likely cause, but jobs were slow from 2 s before its first stall, so this is not cleared.
- At 6661353, seed 18202 and 2,000 seeds of the simulation held.
- No job of the mixed load or the simulation is large enough to be cancelled or adopted in steps. So a scratch build took steps of 2 to 4 tasks. Seed 18201 held
  on it, as did 4,999 of 5,000 seeds of the simulation. In seed 1821712 the simulation was wrong: it damaged a second disk while the shard was still replacing the
  first. It now waits for that, which was checked independently.

**Not checked at 14b12ad:** separate machines, and so real power loss; more than 12 nodes; runs of more than eight minutes; and a job of over 32,768 tasks
that is known to have been cancelled or adopted during a fault. Nothing in a record shows that a cache was used after a restart, or that data was
read ahead; it shows only that every read was right. What the last audit's record could not check, these cannot either.

## The audit of 594a9ef

It was done independently, on release builds of **594a9ef**, with seeds that had never been used. Much code has changed since: see the [later checks](#checks-at-14b12ad).
Reuse, twins, a job that floods the slots, collection, trimming, short reads of large blobs, and tasks that fail, retry or are
refused were on in both runs. [The harness's entry](faults.md#the-last-audit) has the commands, the trials and the earlier audits.

| | One machine | Separate machines |
|---|---|---|
| Nodes, shards | 100, 4 | 14, on 14 virtual machines; 3 |
| Seed, minutes | 9111, 30 | 9120, 16.5 |
| Load; time stolen by the host | 69 at the median, on 32 cores; none | 5.2 at most, on 2 cores; 0.3 to 2.7% |
| Faults | 509, of all 20 kinds: kills of one node and of all, pauses, cuts, SIGTERMs, and disks that were wiped, old, corrupt, full, failing or hung. In 21 drains, 42 nodes were emptied and wiped. | 48: 7 power losses of all machines at once and 10 of one, with 3 old and 3 empty disks among them; 13 cuts of up to 55 s, 4 of them one-way; 8 pauses; 3 SIGTERMs; 2 kills; 5 nodes drained and wiped |

| Promise | Checked on one machine | Checked on separate machines | Violations |
|---|---|---|---|
| 1. Durable join | 119,072 repeated joins; 38,378 reads while a node was dead; 820 packs seen collected and 4,824 trimmed | 60,378 repeated joins; 13,814 reads while a node was dead; 497 packs seen collected and 7,452 trimmed | none |
| 2. One attempt | 161,643 accepted attempts, of which 30,236 were reused and 1,420 had failed; 350,136 names; 5,721 logs; 52 zombies; 3,380 twins; 1,107 repeated submits | 92,274 accepted attempts, of which 17,821 were reused and 853 had failed; 198,174 names; 3,138 logs; 98 zombies; 2,066 twins; 672 repeated submits | none |
| 3. True bytes | 464,523 reads by clients, and every guest's | 247,422 reads by clients, and every guest's | none |
| 4. Bounded cancel | 4,137 cancels by clients and 12,405 by guests; slowest stop 0.02 s in reach, 8.2 s out of reach | 2,380 cancels by clients and 7,198 by guests; slowest stop 0.04 s in reach, 4.1 s out of reach. A paused node stopped a guest as it woke, after 10.6 s. | none |
| 5. Nothing lost | 23,985 jobs that succeeded. Of only 13 restarts that were judged, the slowest took 0.07 s after SIGTERM or a kill, and 3.8 s after silence. | 14,023 jobs that succeeded. Of 69 restarts that were timed, the slowest took 0.02 s after SIGTERM, 1.9 s after a kill or power loss, and 3.4 s after silence. | none |

This audit found no violation, so it fixed nothing in Kiln. It did close [four holes in the harness](faults.md#the-harness-checked-again).

**Found and fixed before it.** No run has given wrong bytes, changed a result, showed a superseded attempt, started a cancelled task or lost a job.

| Promise | What was wrong | Test |
|---|---|---|
| 1 | Trimming could count on a copy that was being drained, and leave a pack one copy short. | store `no_copy_is_trimmed_on_the_strength_of_one_that_is_being_drained` |
| 1 | `drain` and `remove` took a node that was between sessions for one that is down. | cli `a_drained_node_gets_no_work_*`, for `remove` only |
| 5 | Restarts were late [in three ways](faults.md#what-it-found-in-kiln), and probably [a fourth](faults.md#seed-7013). | scenarios `zombies_of_a_node_that_only_speaks_never_show`, `*_restart_in_time` |

**Failed before it, and not cleared.** The first two were at b14e49d, at a load of about 300 on 32 cores.

- Promise 5, [seed 9006](faults.md#seed-9006): one task restarted 2.86 s after a kill, where 2 s is promised. The starved process was probably slow to die.
- Three of the scenarios. A cancel took 1.2 s to acknowledge, where 0.5 s is required. With no fault, a node was suspected in one, and two
  attempts were given up before they had started in another.
- The [first run on separate machines](separate-machines.md#power-loss-and-partitions), at fb80d6d. Its timeline and traces were
  incomplete, so its record cannot clear it.

## The first long audit

Done by someone who had written none of Kiln.

| | One machine | Separate machines |
|---|---|---|
| Commit | 54ad471 | a7f5cb7 |
| Nodes, shards | 100, 4 | 12, on 12 virtual machines; 3 |
| Seed, minutes | 9011, 30 | 9020, 15.5 |
| Faults | 438, of all 20 kinds: kills of one node and of all, pauses, cuts, SIGTERMs, and disks that were wiped, old, corrupt, full, failing or hung. In 18 drains, 36 nodes were emptied and wiped. | 41: 7 power losses of all machines at once and 10 of one, with 3 old and 3 empty disks among them; 13 cuts of up to 55 s, 6 of them one-way; 7 pauses; 4 SIGTERMs |
| 1. Durable join | 58,219 repeated joins; 15,489 reads while a node was dead; 458 packs seen collected and 2,862 trimmed | 47,458 repeated joins; 6,757 reads while a node was dead; 413 packs seen collected and 6,744 trimmed |
| 2. One attempt | 87,046 accepted attempts, 14,124 of them reused; 200,508 names; 46 zombies; 1,948 twins | 64,856 accepted attempts, 13,045 of them reused; 140,271 names; 67 zombies; 1,826 twins |
| 3. True bytes | 235,149 reads by clients, and every guest's | 189,448 reads by clients, and every guest's |
| 4. Bounded cancel | 2,375 cancels by clients and 6,469 by guests; slowest stop 0.34 s in reach, 4.5 s out of reach | 1,990 cancels by clients and 5,396 by guests; slowest stop 0.04 s in reach, 9.6 s out of reach |
| 5. Nothing lost | 11,411 jobs; of the 14 restarts that were judged, the slowest took 0.05 s after SIGTERM, 0.25 s after a kill, 4.0 s after silence | 9,980 jobs; slowest restart 0.05 s after SIGTERM, 3.1 s after power loss, 3.5 s after other silence |
| Violations | none | none |

**Neither was the last commit.** 54ad471 adds only the holding back of large jobs on a crowded machine, and lower priorities for guests
and the store. 3d86b94 then changed how a slow fsync of a result is judged. On it ran only four shorter runs on one machine, with 3 to 24 nodes:
18 minutes, 285 faults and 8,663 jobs in all, and every promise held. 5c5071c, which changes how users' shares are counted, came later, and had one run of a minute, which held.

**Found and fixed**

| Promise | What was wrong | Found by | Test |
|---|---|---|---|
| 1 | Trimming could count on a copy that was being drained, and leave a pack one copy short. | reading | store `no_copy_is_trimmed_on_the_strength_of_one_that_is_being_drained` |
| 1, drains | `drain` and `remove` took a node that was between sessions for one that is down. `remove` could then revoke a live node, and `drain` skip its wait for the last packs. | a new user's trial | cli `a_drained_node_gets_no_work_*`, for `remove` only |
| drains | Draining two of seven nodes took over 75 s, at a load of 200 or more. A drain now copies 32 packs at once in each shard, not 8. | seed 9005 | the same seed then held, with a drain of 42 s |

**Failed, and not cleared.** Both were at a load of about 300 on 32 cores.

- Promise 5, seed 9006: one task restarted 2.86 s after a kill, where 2 s is promised. No leader saw the node's sockets close, so all
  waited for silence. Probably the starved process was slow to die.
- Three of the scenarios. A cancel took 1.2 s to acknowledge, where 0.5 s is required. With no fault, a node was suspected in one, and two
  attempts were given up before they had started in another.

No run gave wrong bytes, changed a result, showed a superseded attempt, started a cancelled task or lost a job.

### What the harness lacked

| Gap | Now |
|---|---|
| Guests read 64 KiB at a time from a blob of 3 MiB, so no read was ever an excerpt. | One user uploads a blob of over 8 MiB every 30 s, and has tasks read short pieces. With one bit of each excerpt flipped on purpose, a run of 20 s reported 27 wrong reads. |
| No drain, SIGTERM or failing disk under the mixed load. | `--every-kind`. It is a flag so that older seeds keep their faults. Two drained nodes, one of them a leader, are wiped at the same moment, and no failed read is excused for it. |
| Nothing showed that trimming ran. | A page of the catalog is sampled every 2 s. With `--every-kind`, packs must be seen to be trimmed and collected. |
| Only the newest 2,000 jobs were joined and read at the end. | All are, with the same time for each 2,000. |
| Among 100 nodes a fault would seldom hit a replica. | Half of those that choose a node go to the first 16. |
| One process relayed every connection. | [One for each node](faults.md#choices). |

### Every run

    kiln-faults run --seed SEED --nodes NODES --shards SHARDS --every-kind --duration TIME

With 100 nodes add `--slots 2`, so that the flood does fill them, with 24 `--slots 6`, and with 12, or seed 9015, `--slots 10`. Seeds 9003, 9011 and 9014 had
`--largest-result-bytes` of 600,000, 400,000 and 1,000,000, to fit on the disk. Other work kept the 32 cores at a load of 100 to 340.

| Commit | Seed | Nodes, shards | Time | Faults | Jobs | Verdict |
|---|---|---|---|---|---|---|
| 74c7528, with trimming's fix | 9001 | 100, 4 | 3 min | 59 | 1,657 | held |
| the same | 9002 | 8, 2 | 2 min | 36 | 1,036 | held |
| b14e49d | 9003 | 100, 4 | 15 min | 189 | 3,346 | held |
| b14e49d | 9004 | 6, 3 | 200 s | 52 | 688 | held |
| b14e49d | 9005 | 7, 1 | 200 s | 19 | 394 | **failed**: a drain took over 75 s |
| b14e49d | 9005, to see why | 7, 1 | 200 s | 32 | 1,035 | **failed** again: 3,068 packs moved steadily, at about 25 a second |
| b14e49d | 9006 | 10, 4 | 200 s | 48 | 1,042 | **failed**: a restart took 2.86 s |
| a7f5cb7 | 9010 | 100, 4 | 1 min | | | stopped unjudged, to start again on a newer commit |
| 54ad471 | 9011 | 100, 4 | 30 min | 438 | 11,411 | held; the slowest drain took 41 s |
| 3d86b94 | 9005, after the fix | 7, 1 | 200 s | 47 | 1,875 | held |
| 3d86b94 | 9012 | 12, 3 | 5 min | 87 | 2,493 | held |
| 3d86b94 | 9013, without `--every-kind` | 3, 2 | 90 s | 31 | 424 | held |
| 3d86b94 | 9014 | 24, 4 | 8 min | 120 | 3,871 | held |
| 5c5071c | 9015 | 10, 3 | 1 min | 13 | 394 | held |

The load differed between the runs of seed 9005, so they do not measure what the fix gained. No promise bounds a drain: 75 s is the
harness's limit for any wait. The scenarios were run once, at b14e49d and a load of 340, and three failed: `a_huge_job_is_cancelled_while_it_spawns`,
`zombies_of_a_cut_off_node_never_show` and `wall_clock_jumps_change_nothing`.

The audit before this one, at 699da7b and 4e06722, had six runs of 90 s. Five held, and the sixth was [seed 7013](faults.md#seed-7013).

### On twelve machines

Each had two cores and one node, with `--shards 3 --slots 10 --disk 6GiB --set store.repair_delay_ms=1000 --set store.hold_ms=5000
--set store.scrub_pause_ms=10000`. A power loss dropped every write that was not fsynced. Cuts kept the client away too.

    kiln-faults load --cluster PLAN --out RECORD --duration 930s --seed 9020 --users 10 --largest-result-bytes 1500000

The timeline came from the machines: each noted twenty times a second that it ran, and dialled every other ten times a second. No cut
outlasted its schedule by a second. Those dials also failed for under a second at each power loss of one machine, and twice for no known reason. Such
entries only excuse things, so the figures are from a second check without them, and both held.

One power loss of all came while a replica was cut off, and two brought one machine back with an old or an empty disk. Two drains
were planned, but the script gave them the wrong folder, so no node was drained here.

In four of ten power losses of one machine, a task took 2.2 to 3.1 s to restart. A leader that gets no reset has only silence to go by.

### Fault tests that others changed

Checked independently, from 1aa3b02 on.

| Change | As strict? |
|---|---|
| Repair at the end of a seeded run (seed 7013) | Yes. With four nodes or more the rule is the same. With three, every pack must still end with all its copies, before the last reads. |
| No restart is due while a twin runs on | Yes. The twin must be on another node, and run from before the fault until past the deadline. A zombie could pass for one only beside a second fault, when no deadline is judged anyway. |
| A failing or hung disk does not make a node unreachable | Yes: its guests must stop in 2 s, not 10. |
| Scenarios ask for three replicas | Yes, they are as they were. But so only one of them, and the seeded runs, test the four that a farm now has. |
| The simulation has three, four or five replicas, counts idle slots, and ends with one of four away | Stricter. But it draws its numbers differently, so the seeds that found bugs no longer replay the histories that found them. |
| The simulation's client is made on the simulated clock | Yes. No check changed. |
| The store's test of other bytes under a pack's id | It moved to `forgery`. |

This audit's own changes to the harness [were checked later](faults.md#the-harness-checked-again).

## The checks up to b2310fb

Independent testing of **bdb6977** found over 160 bugs, by reading the code behind each promise and then aiming at it. Dozens lost confirmed data or gave wrong
answers, which no random run had shown. [The journal](bugs) has each that has been fixed since. Those fixes were attacked in turn, which found more, and that has not yet run dry.

The last change to the product was **7a35bed**. Most of the checks below ran on 0630e38, which lacks only the last rule for finishing a change of voters, and one mend to the SDK's decoding.
All ran on one machine, most at a load of 100 to 200.

| Check | Commit | Result |
|---|---|---|
| The harness, for 30 minutes on 100 nodes (seed 20401): 414 faults of 22 kinds, 6,948 jobs | 0630e38 | Every promise held. |
| An independent load and checker, for 10 minutes on each of three new seeds: 117 faults, 4,325 jobs | 0630e38 | No violation |
| A larger form of that, in five runs: 116 faults, 3,326 jobs | 0630e38 | Three passed. One showed [an old view of a job](bugs/replaced-leader-shows-an-old-view.md). One stopped early with no verdict, when a token was refused as expired, probably because its load had moved a clock. |
| The scripts of the 128 bugs that were known at bdb6977 | 0630e38 | 119 hold, and none shows its bug. Eight can no longer make their attacks, and one timed out. |
| The simulation | 5b85b84; 0630e38 | 12,000 seeds, and 6,000 of those again. All passed. Two had failed before 5b85b84. |
| On 1,000 nodes: a cancel of 17,558 attempts, ten nodes paused for 30 s in a build, and 5,000 tasks that read one snapshot | 7a35bed | Every answer was right. The cancel was acknowledged in 320 ms, with no late start or stop. |
| The README's first build, in a fresh clone | 7a35bed | It ran. |

**Not checked:** 7a35bed's own change, by anyone but its author; 100,000 seeds; the scripts' controls; separate machines; long fuzzing; and WASI's conformance suite.
Of the 296 promises that were listed at bdb6977, the independent checker tests 116, at least in part.

The last full audit was before all these fixes. It was of **1ca3d52**, whose code survives as dcd59c5, with checkers that were written independently. [Fair shares and how large guests are freed](same-verdict.md) have changed since, and [three bugs that it missed](audit.md#found-by-reading-since) have been mended. None of its runs gave wrong bytes, changed a result, shown a superseded attempt,
started a cancelled task or lost a job. Runs of earlier code have missed deadlines. [The journal](audit.md) has every run and each failure.

| At 1ca3d52 | Checked | Failures |
|---|---|---|
| Real processes: 30 minutes on 100 nodes, 15 minutes of power losses on 5 machines, 1,000 nodes on 100 machines, and one run for restarts | 551 faults; 22,176 jobs; 93,011 repeated joins; 342 zombies; 464,550 reads; 10,048 cancels; 146 restart deadlines; 4,257 rebuilds; 3,771 WASI commands | none |
| The simulation | 102,000 seeds | none |
| 12 fuzzers, built before the last two changes, which touch nothing that they test; 15 sabotages | An hour for each fuzzer. Every sabotage was caught. | none |

**It is not complete.** Crash loops and half-connected nodes met this commit only in the scenarios and in one repeated seed.

No audit has checked restart deadlines on separate machines, any fault but a cut on 1,000 nodes, or [the promises listed at the end](../testing/faults/coverage.md#what-the-fault-harness-cannot-check).

### What those fixes made Kiln refuse

Each of these was allowed at bdb6977, where it could lose data, answer wrongly or let somebody in. They are what the fixes cost in availability and in limits.

| Kiln refuses, or waits | Because otherwise |
|---|---|
| Users and operators, on a node that has just started or stood still for 8 s, [until it has heard of revocations](../docs/security.md#credentials). Other nodes' calls for its data too, until then or its first lease. Reads of objects, on one that has had no lease for 8 s. | The revoked were served. |
| `revoke` and `remove` of a node, while a shard has no quorum. A person's `revoke` too, if any node is then silent or dead. | That shard served the node when it woke, or the person from behind a firewall. |
| `cluster wait`, for as long as one machine has half of a shard's replicas | It said that another machine could go. |
| A change of a shard's replicas, until three of its four answer | Accepted jobs were lost. |
| A drain of a replica in a shard of three, while another is away | One old disk lost accepted jobs. |
| A submit, while other users' jobs have [the ledger's disk](../docs/operating.md#the-ledgers-disk) | The disk filled, and the shard stopped. |
| A task that makes a folder whose entries pass its limit on memory. A user's control request of over 2 MiB outside its strings. | One user took a node's memory. |
| A put of a file that is overwritten three times while it is read, and `kiln exec -o` over a file that `.kilnignore` hid | Torn bytes were stored, and files overwritten unseen. |
| `kiln rerun`, while a task that was given to that one has not ended | It gave another result than the first job's. |
| A node's folder, to any other node or cluster | A shard could fork. |

Modules that guests keep mapped now get 896 MiB a node, and what guests leave of its memory, where they had 2.25 GiB a user. [The sandbox's README](../crates/sandbox/README.md#bounds) has every limit.

## Format 11, at d2047b0c and 0bb03aea

Three independent testers of the core, the clients and the operator's tools found 23 bugs in 79287ab4. Four more, aimed at the fixes, found 15. This is not a final check: the last of them still found bugs.

| Run | Result |
|---|---|
| The scripts of de893528's 66 losses, wrong answers and leaks, on d2047b0c, without controls | 64 held. Untagged variants still arrive as the first. The script of a pool's expiry needs an operator to make a pool, so `pool-node-expiry-with-the-authority` replaces it, and was independently found as strict. |
| 87 scripts of earlier losses, wrong answers and leaks | 85 held. `half-caught-up-witness-loses-jobs` is outdated, as before, and `suspect-cancels-count-twice` timed out on a busy machine. |
| `under_load.py` and `rolling.py` from de893528, on 0bb03aea | 245 uploads and 242 jobs were whole, and no command failed. |
| The README's first build and `cargo xtask demo`, in a fresh clone | Both worked. |
| The four seeds of [the last check](final-check.md#four-simulated-seeds) | All still fail, and are now a test that is expected to. |

Not run on this code: the recorded load, the 30-minute fault harness, the earlier scripts of hangs and smaller promises, and 20 repeats of most new cluster tests. The store's fixes had only light independent testing.

**What the fixes cost.** de893528 and 0bb03aea ran in turn, three times each, on 32 cores, by `bench/run.py release warm` and `bench/ninja_project.py` on GoogleTest with its samples. Every answer was right, and every file equalled Ninja's.

| Seconds | de893528 | 0bb03aea |
|---|---|---|
| `release`, cold | 33.3, 32.8, 34.2 | 35.9, 32.6, 34.1 |
| `release`, warm | 33.0, 31.9, 33.1 | 36.0, 34.0, 33.4 |
| `kiln ninja`, cold | 8.75, 7.45, 8.16 | 7.86, 8.30, 7.62 |
| After one edit, nine builds | 0.39 to 0.47 | 0.39 to 0.51 |
| With no change | 0.02 to 0.03 | 0.02 to 0.03 |
| In an empty folder, all 32 steps reused | 0.26, 0.30, 0.26 | 0.32, 0.38, 0.31 |

Everyday jobs' median in the warm release rose from 39-44 ms to 56-90. The new code's runs waited 3.5 times as long for their host's processors, so the differences may be noise.
This project has no generators, which are never reused now, so their cost is not measured. Nor is a second checkout's.

## Format 11, at 1f91e7a9

Three independent testers found 18 bugs in aa6620fc. Three more, aimed at the fixes, found 21, and the six that the last of them found are all open. This is not a final check.

| Run | Result |
|---|---|
| Four recorded loads on aa6620fc: 1,541 jobs and 78 faults | The tester judged no violation to be real. The checker tells attempts apart by a clock, which a restarted parent now repeats, so it was loosened for parents. Nobody has reviewed that. |
| The scripts of 32 of the first 33 finds | 28 held. The other four are in the known issues. |
| `under_load.py` and `rolling.py` from de893528 | 248 uploads and 245 jobs were whole, and no command failed. |
| The simulation | 1,000 seeds passed before the last corrections to restarts, and 284 after. |
| The hostile user's fault test, on 2a56c127 beside several builds | Three small jobs took 5 to 6.4 s, and so failed it. It passed on 6758c74f, on an idle machine. |
| An independent review of changed tests, at c842058d | Seven were weaker. Three are strict again, and the deleted scripts are back. The case of a patch after Ninja is back, but is chancy, so CI ignores it. `test_carry.py` stays apart from the builds. |

The simulation's checker is weaker than de893528's. It excuses a few jobs that fail for an unclear cancel, and equal calls that run again. The review saw only the first.

Not run on this code: the recorded load, the 30-minute fault harness, and 10,000 seeds. Nobody but their authors has tried the later fixes to the store and to secrets.

**What the fixes cost.** de893528 and 1f91e7a9 ran `bench/run.py release warm` in turn on 32 cores, on new seeds. Every answer was right. The third pair is missing, because the wrapper filled the disk.

| Seconds | de893528 | 1f91e7a9 |
|---|---|---|
| `release`, cold | 38.5, 33.8, 32.6 | 36.7, 33.9 |
| `release`, warm | 37.9, 35.1 | 33.7, 32.3 |

On that nearly full disk, de893528's third warm replay had not ended when it was stopped, after three times the usual processor time. That has not been looked into.

de893528 and 68180677 then ran `bench/ninja_project.py` on GoogleTest with its samples, three times each. Every file equalled Ninja's. Which fix slows the cold build is not known.

| Seconds | de893528 | 68180677 |
|---|---|---|
| `kiln ninja`, cold | 8.46, 7.47, 8.45 | 9.64, 9.07, 9.24 |
| After one edit, nine builds | 0.38 to 0.46 | 0.40 to 0.53, and once 1.92 |
| With no change | 0.02 to 0.03 | 0.02 to 0.03 |
| In an empty folder, all 32 steps reused | 0.26, 0.35, 0.27 | 0.31, 0.31, 0.35 |

## Format 12, at 0d4283f6

Three independent testers found 13 bugs in cee0cc65. Three more, aimed at the fixes, found 16. Ten of those came from [confining rechecks](ninja-rechecks.md) (bd852391), which 001be7e5 took out again. This is not a final check.

| Run | Result |
|---|---|
| A tester's own load and checker on cee0cc65: 1,370 jobs and 186 faults | No violation. The older load's checker reported 20 in 437 jobs. The tester traced each to a clock reading that a restarted parent repeats. |
| The scripts of de893528's 95 losses, wrong answers, leaks and hangs, on 001be7e5 | 91 held. Three need a program of format 9, and the one about a pool's expiry is replaced, as before. |
| `under_load.py` and `rolling.py` from de893528, on 91f104d1 | 267 uploads and 263 jobs were whole, and no command failed. |
| Independent testing of the fixes to restarts of shards, for nine minutes | None of about 5,400 jobs was lost in 23 rounds of faults. Only three rounds met a change of members. |
| An independent review of changed tests, at about 9c04fb6e | Four were weaker. A pause in a test of patches is now only in the case that CI used to ignore. A test checks the saved copy of another target's output again. Two are not mended: two tests of orphans' cancels cover only format 11, and a test of the clock no longer loses its reading. |

The simulation's checker is still weaker than de893528's. It excuses a few jobs that fail for an unclear cancel, and replacements of a step whose cancel came too late.
It has since been made to [establish both from the log](true-clock.md#both-allowances-are-now-worked-out-from-the-log). The tests of orphans' cancels and of a lost reading have counterparts for format 12.

Nobody but their authors has tried the fixes to parents' restarts, to console steps and to reports, or the last one to hard links. Not run on this code: the recorded load, the 30-minute fault harness, 10,000 seeds, and 1,000 nodes.

**What the fixes cost.** de893528 and 9c04fb6e, which still confined local rechecks, ran in turn on 32 cores, three times each and on new seeds. The commands were `bench/run.py release warm`, and `bench/ninja_project.py` on GoogleTest with its samples. Every answer was right, and every file equalled Ninja's.

| | de893528 | 9c04fb6e |
|---|---|---|
| `release`, cold, s | 32.1, 32.4, 31.7 | 32.7, 32.0, 30.6 |
| `release`, warm, s | 31.7, 32.3, 31.6 | 31.7, 32.0, 30.4 |
| Everyday p99 in the cold release, ms | 301, 271, 188 | 300, 253, 371 |
| Everyday p99 in the warm release, ms | 121, 147, 150 | 230, 150, 142 |
| `kiln ninja`, cold, s | 8.35, 7.59, 7.36 | 8.06, 8.05, 7.86 |
| After one edit, nine builds, s | 0.32 to 0.43 | 0.38 to 0.52 |
| With no change, s | 0.02 to 0.03 | 0.02 to 0.03 |
| In an empty folder, all 32 steps reused, s | 0.28, 0.26, 0.25 | 0.31, 0.36, 0.28 |

## Format 12, at 87d3b3ad

87d3b3ad is the last commit that changes the product. Three independent testers found 21 bugs in f024b201. Three more, aimed at the fixes, found 18, and the six that the last of them found are all open.
**So testing has not run dry.** Most finds were in rechecks on this machine and in timers of restarted parents, where each fix has so far left or caused another bug.

These ran on a release build of 87d3b3ad, on one machine of 32 cores, at a load of 60 to 130.

| Run | Result |
|---|---|
| An independent load and checker, for 10 minutes on each of seeds 130101 to 130103: about 470,000 checks | No violation. Once in 8,324 checks a finished task ran again with no fault near, which that checker only notes. |
| The scripts of de893528's 103 open bugs | 101 held. Two can no longer set up their attacks: see below. |
| The 29 controls of its hangs | 28 held, and the last is one of those two. |
| The scripts of 134 earlier bugs | 130 held, and none showed its bug. Three are outdated, as before. `reuse-record-of-another-run` proved nothing in two tries, since the results of its deleted jobs were still reused. |
| 10,000 simulated seeds from 13100000: 6,000 of `consensus`, 1,500 of `faults`, 1,000 of `changes`, 700 of `restarts`, 500 of `half-working` and 300 of `rush` | **Eight failed.** [Six](bugs/simulation-misjudges-a-shard-forced-to-one.md) are faults of the scenario or its checker, one of which may hide a fault of `force-recover`. One is [a new wrong answer](bugs/stalled-commit-shortens-a-parents-clock.md), and one looks like [a known stop](bugs/unjoined-original-shuts-out-a-moved-node.md). |
| The fault tests of CI, on slightly earlier code, at a load of about 130 | **Five failed,** since small jobs were late. Four passed at a load of 80, and the hostile user's only on a quiet machine. |
| The cluster tests of rechecks and of Ctrl-C, 20 times | All passed. |
| The harness for 30 minutes on 100 nodes, seed 101011: 349 faults, 22,769 jobs | **Failed.** [A wiped node refused the old reuse store that the harness gave it](bugs/harness-puts-an-old-cache-in-a-wiped-folder.md), so the last checks never ran. |
| The README's first build, its pipeline, `cargo xtask demo` and `cargo xtask dist`, in a fresh clone under `/tmp` | All worked. |

The pool's expiry has a replacement, as before. `pool-task-stalls-while-old-nodes-hold-its-input` needs nodes of format 9 to work beside new ones, which no longer talk to them. It holds with de893528 as the old release, and `bootstrap` for `found`. Nobody has reviewed that variant.

**The load is not quite the earlier one.** It has racks, transient nodes and races with timers. But no retried task changes its calls in a job that may be cancelled, and no task needs a transient node. Its checker accepts a parent's nonce from an earlier attempt, and checks a stamp instead.
An independent review found no rule removed. It has no upgrades, forced recoveries, pools, full disks, native commands or builds.

**Checkers and tests.** By that review, the simulation's checker is tighter than at f024b201, but still accepts two things that de893528's did not: a job that fails for an unclear cancel, and a replacement of a step whose cancel came too late.
The test of a download after Ninja now expects a refusal that keeps the edit, where it expected success. One test interrupts a recheck with SIGTERM instead of SIGINT. A pause that had been added to five older tests is out again.

**Not in this record:** the three failures on 1,000 nodes, and the main job from the package. Neither had run on this code when it was written.
The controls of the other scripts, `under_load.py` and `rolling.py` were not run on it. Nobody but their authors has aimed at the changes to writing memberships, to the loader's lock, to orphans or to the native helper.

**What the fixes cost.** de893528 and 87d3b3ad ran in turn on 32 cores, three times each and on new seeds. The commands were `bench/run.py release warm`, and `bench/ninja_project.py` on GoogleTest with `-Dgtest_build_samples=ON`, on three native nodes.
Every answer was right, and every file equalled Ninja's.

| | de893528 | 87d3b3ad |
|---|---|---|
| `release`, cold, s | 37.5, 31.3, 31.0 | 32.1, 33.5, 32.8 |
| `release`, warm, s | 36.2, 31.1, 31.0 | 31.6, 33.0, 32.3 |
| Cold, against the free farm | 1.26, 1.10, 1.10 | 1.12, 1.13, 1.13 |
| Everyday p99 in the cold release, ms | 401, 172, 158 | 368, 307, 274 |
| Everyday p99 in the warm release, ms | 274, 109, 133 | 163, 153, 106 |
| `kiln ninja`, cold, s | 7.23, 5.36, 6.20 | 5.45, 6.03, 5.95 |
| After one edit, nine builds, s | 0.37 to 0.54 | 0.36 to 0.45 |
| With no change, s | 0.02 to 0.03 | 0.02 to 0.04 |
| In an empty folder, all 32 steps reused, s | 0.32, 0.25, 0.27 | 0.27, 0.29, 0.36 |
| Waiting for the host's processors, s | 142, 9, 3 | 10, 20, 21 |

The old code's first run was on a noisy host. Against its other two, the release is about 5% slower, or 2% against the free farm, and its everyday p99 nearly twice as long. The new code's host was busier too, so part of that may be noise.
This project has no generators and no local steps, so the cost of rechecks is not measured.
