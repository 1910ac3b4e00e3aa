# Keeping shard 0 off other shards' tasks' paths

**Problem.** On 6,000 nodes, the first busy run's median everyday job spent 23 s storing, and workers logged 12,099 waits for shard 0 to check a quota.
The second run, whose users were known by then, had no such wait. A node had no allowance for a user without an account, so each new user's
first write on each node was a commit in shard 0. Applying that commit summed every account three times.

## An allowance for new users

| Option | |
|---|---|
| Ask with a read in place of a commit | Not built. The write still waits for shard 0, once for each node and user. |
| A fixed allowance, such as 1 MiB | Not built. On small disks it passes the documented bound, and on large ones ordinary results still wait. |
| Open an account when a job is accepted | Not built. Nodes would hear of it up to a period later, and the submit would wait instead. |
| **Publish the allowance of an empty account, for everyone who is not listed** | Chosen. It is what the user would have been given, so the bound of a quarter of their room stands. |

An operator may add a user and give them a small quota within one period. A node's table would then lend that user a share of the default quota, which can be
terabytes. So the common allowance is only for jobs that were accepted under a default quota, which the job's leader reads at the submit.

With over 4,096 accounts, the table used to list the first by name, and the rest always asked. It now lists the smallest allowances, and the rest get the next smallest.

A node first read the table at a random time in its first 15 s, and a read from before the farm had disks stood for two minutes. It now reads within 2 s,
and then at gaps that grow fourfold up to the period. That is two more reads in each node's life.

## The sums

`catalog/accounts/table.rs` adds and subtracts each account's part as it changes. The sums are 128 bits wide, so they give exactly what the saturating sums gave,
and are not stored. So neither the format nor the effect of any entry changes.

## What else waited for shard 0

Each caller of the catalog, the roster and the registry was read.

| Who waited | For what | Now |
|---|---|---|
| A root, or any task whose result links packs, on one node in eight | Its packs' entries, since a node's packs all fall to one random shard | No node draws shard 0. |
| A batch of cached tasks, for up to 3 s | A claim whose key hashed there | Keys hash to the other shards. |
| A submit, for up to 250 ms, once a second for each user | The default quota | Nobody waits once an answer has been late. |
| Reuse of a stored result, for 3 s, after which it ran again | The roster | Another shard's, once an answer has been late. |
| Nobody | Hold epochs, shares and revocations | Any shard already gave those. |

Listing a task's packs in its job's own shard was rejected, since a release would then put all its reports on the leader that is busiest.

**What still waits.** An upload's pack ids follow from its bytes, so one in eight is listed in shard 0, and a job that is given it needs a hold there.
Moving those needs a migration of the catalog. Licence seats, uploads and pins need one authority by design, and `--name` looks in every shard.
A node whose partners all fail needs shard 0's roster for new ones. A shard 0 that answers in just under 250 ms is still waited for.

## What it costs

- The other shards have the tasks' packs and claims: a seventh more each with eight shards, and all of them on shard 1 with two.
- `kiln usage` shows what a new user's tasks wrote only after the next recount, as it always did for other users' small writes.
- While shard 0 is late, a reused result's copy counts even on a node that has sessions but cannot be dialled.
