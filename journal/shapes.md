# Builds of other shapes

**Problem.** All tuning had used `release`: two levels, four large objects, and tasks of one size. `bench/builds.py` makes
eight other builds, to see what that had hidden.

    bench/builds.py tree > tree.json && bench/run.py tree.json

## What they found

1. A parent that must write each child's argument spawned one child a round trip. See [spawning](spawning.md).
2. The replay stored small objects six at a time, so 10,600 of them took 42 s to ingest. With 96 at a time they take 5 s.
   That is outside the time that counts.

## Where they stand

One cold run each, after those two changes, on a machine whose host was busy. Every answer was right.

| Build | Against the free farm, on `box` | On `thousand` |
|---|---|---|
| `layers`: 40 layers, each after the last | 1.13 | |
| `tree`: nine levels, a third of them parents | 1.20 | 1.09 |
| `short`: 38,000 tasks of 3 ms | **1.74** | |
| `files`: an object for each file | 1.15 | **1.48** |
| `assets`: megabytes read and written | 1.11 | |
| `critical`: a long chain, spawned last | 1.12 | |
| `branches`: four builds that are nearly the same | 0.36, by reuse | |
| `rush`: hundreds of middling jobs; the largest of them | 1.12 | 1.03 |

## What is left

[cost](cost.md) has later work on the first two.

- **`short` is bound by processors.** Each task cost the nodes 2.1 ms beyond its own 3, for five reads and a durable result, and
  `box` has eight cores to spare for that. The profile is flat.
- **`files` on 1,000 nodes** cost 24 ms a task, where `release` costs about 15. The likely cause is that each object was its own upload, so
  its holders are any three nodes, and nearly every read opens a connection. A folder that is put whole does not have this.
  Next to try: lay one client's small uploads out as if they were one stream.
- **`critical` could beat the free farm by a third**, if its chain began first. Nothing in a cold build says that it is a chain
  until its first step has ended.
