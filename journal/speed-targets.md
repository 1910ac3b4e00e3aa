# The main job's targets: where each stands, and what was tried

Each row links to the entries that have its figures. *Attempts* are designs that were built and measured, whether or not they were kept. [Performance](../docs/performance.md) has the current figures.

| Target | Last measured | Profile | Roofline | Attempts |
|---|---|---|---|---|
| A cold `release` on 1,020 nodes: 1.05x the bound | [**1.17x**](final-scale.md) | [By phase](where-the-time-goes.md#at-658f6ddc-with-full-size-data), [by task](cold-start.md#what-the-run-shows) | [1.08x](cold-start.md#what-stands-in-the-way) | [Siblings' sizes, and the throttle](siblings.md); [shared code, and ordered lookups](cold-start.md#options) |
| Warm: 1.03x | [**1.09x**](final-scale.md) | [By phase](where-the-time-goes.md#at-658f6ddc-with-full-size-data) | [1.04x](cold-start.md#what-stands-in-the-way): the leader's second, and the hashing | [Hints](hints.md), [waiting for a node](locality.md#the-designs-compared). [Express inputs](express.md) and ordered lookups were not timed warm. |
| `release` on `box`: 1.07x the free farm | [**1.11 to 1.17x**](figures-at-658f6ddc.md#release-on-box) | [Idle slots](box.md#slots-stood-idle-in-release) | [1.045x](messages.md#what-stands-in-the-way) | [A deeper queue, and a window for each job](box.md); [fewer messages](messages.md#what-was-changed) |
| Everyday p99: 50 ms on `box`, 200 on 1,020 nodes, 500 on 6,000 | **0.12 to 0.28 s; 0.45 to 1.5; 1.9 to 5.3** | [On `box`](slowest-jobs.md#box-a-cold-builds-first-half-second), [on farms](express.md), [when cold](cold-start.md#what-the-run-shows) | [Twelve round trips](slowest-jobs.md#small-jobs-round-trips-the-leaders-thread-and-the-reuse-store) | [Three ways of pacing](first-wave.md); [express threads](express.md) |
| The same with a machine for each of 50 nodes: 100 ms | **Not measured** | None | The same | **None** |
| `rush`, warm: 1.15x the bound for all ten | **Not measured warm.** Cold, about 1.35x | [Only machines' load](format-10-at-scale.md), and [its last task](siblings.md#measured) | The bound | Cold: [offers](offers.md#what-it-measured), [siblings' sizes](siblings.md#measured). **None warm** |
| A task of the release: 5 ms | [**21 ms**](figures-at-658f6ddc.md#release-on-thousand) | [By thread and call](messages.md#where-it-went) | [5.2 ms with no handshakes or idling](messages.md#what-stands-in-the-way) | [Nine changes, and one data thread](messages.md); [the proxy and the relay](cost.md#the-proxy-and-the-relay-both-pay); [fewer calls for reuse](cost-of-a-busy-task.md#what-was-changed), and [a gap between commits](commit-gap.md) |
| An idle node: 0.5 ms a second | **1.2 ms** | [By thread](resting-sessions.md#what-is-left) | [About 50 µs for each waking](resting-sessions.md#what-is-left) | [Resting](resting.md), [resting behind relays](resting-sessions.md) |
| Moving a gigabyte: 2 s | [**4.7 s**](figures-at-658f6ddc.md#a-first-wave-and-data) | [By cause](moving-bytes.md#what-stands-in-the-way) | [About 2 s](moving-bytes.md#what-stands-in-the-way) | [Three changes](moving-bytes.md#what-each-change-gains), [five earlier ones](cost.md#a-gigabyte) |
| `hot`: 1.15x | [**1.64x**](final-at-scale.md#1020-nodes), before the last attempt | [Processors](spreading.md#once-for-each-machine) | The bound, and guests' own hashing | [Once for each machine](spreading.md#once-for-each-machine); [hashing a range once](moving-bytes.md#what-each-change-gains), which was not timed on `hot` |
| Bytes stored for real sources: 40% | 16% for headers, 26% for objects, **61%** for Kiln's own tree | [By kind of file](compression.md#measured) | [Other codecs](compression.md#the-codec) | [The writer compresses](compression.md#where); [holders do](compression.md#as-built) |
| Fetched and never read: 15% | **Up to 53%** | [By rule](read-around.md#why-half-of-what-it-fetches-is-never-read) | 0, at nine times the calls (simulated) | [Six rules](read-ahead.md#files-in-no-order), [read-around](read-around.md#measured) |
| Repair: half of the links | **23%,** on 80 nodes. Its cost to builds was not measured. | [By link](repair-pace.md#measured) | [About 27%](repair-pace.md): the busiest link is 86% full | [Two ways of pacing by link](repair-pace.md#measured) |
| Tasks that a nearly equal build repeats: 5% | 3% in `commits`, **10%** in `trees`, with those that changed | **None:** the 10% was not split up | The tasks that changed | [Waiting for similar tasks](similar-tasks.md): **one design was built** |
| `tiny`: 8x Ray | **5.3 to 5.8x,** and [probably less now](figures-at-658f6ddc.md#tiny-and-chain) | [The leader's thread](messages.md#what-stands-in-the-way) | The same: 41 µs a task | [Fewer wake-ups](box.md#an-empty-task-was-mostly-wake-ups); [the table of tasks, and proposals](messages.md#what-was-changed) |
| `chain`: 2x Ray | **1.2 to 1.4x** | [Commits](box.md#a-step-of-chain-is-three-commits) | [Two commits in a row](messages.md#what-stands-in-the-way) | [Holding the spawn, and an early start](box.md#a-step-of-chain-is-three-commits); [early assignment](cost.md#chain-and-tiny) |
