# Randomness, and failures that are reused

## The problem

A cached task was seeded from its identity, which leaves out its blobs and trees. So it drew the same UUID for every asset, and so did a cached command.
`kiln run --no-cache` drew the same again. That seed was chosen so that a draw would cost no reuse, and nearly everything draws: Rust for its first `HashMap`,
Go as it starts, and clang to name a temporary file. To the host, a map's 16 bytes look just like a UUID's.

## Options

| Option | Fails when |
|---|---|
| Seed from all inputs, and count them as read | Any edit runs every compile again. |
| Seed from what has been observed so far | Exact and free. But an id that is drawn before the input is read still collides, and so does any generator that is seeded at the start. |
| Seed from all inputs, and count nothing | A task that makes an id for an asset without reading it is reused for the next asset. A parent's maps change order with each edit, and its children miss. |
| Find the map's draw in a backtrace | Names are stripped, and functions inlined. |
| Take the first draw for the map's | In a task without maps it is the UUID. |

## The choice

**A task says which draw is for its maps.** The SDK calls `seed-hash-tables` and makes the standard library draw at once. That draw comes from the identity, as before.
Any other comes from all the arguments, and counts them as read. So reuse stays exact. A library that seeds its own tables, such as `ahash`, now costs its task reuse by observation, which is the safe side.

**A command cannot say,** so it is seeded from all its inputs, and nothing is counted. Two runs that differ in anything that they read get different ids. Two that read the same share
one result, which a run with other luck could have given. If such a result is lost and computed again for other inputs, it may differ, as one that read the clock may.

**A task that does not say is treated as a command.** In format 8 a cached parent kept the old seed, since it might be in a live job, and other bytes could give its children other ids.
That made all its ids collide. Now the job carries the rules that it began under, only older jobs keep that seed, and their parents' results are not recorded.

**One that draws and reads nothing counts all its arguments as read.** Its id can only be for what it was given. No compile is like that, so it costs builds nothing.

Without reuse, as under `--no-cache` or `kiln rerun`, every task is seeded from its id.

## What is impossible

Take a tool that reads its settings, draws 16 bytes, and prints an id that it derives from them. Take a compiler that reads a source, draws 16 bytes for a table, and prints an object file.
Their calls are the same, and the id may be any function of the draw, so one run cannot tell them apart. After an edit to an unread file, either both run again or both are reused.

| Not built | Cost |
|---|---|
| Run everything that draws a second time, with other luck | Twice the work of each cold compile, and of each Rust or Go tool |
| Do that at the first chance of reuse | The first edit rebuilds everything. |
| Search the output for the drawn bytes, raw and in hex | It finds `uuid`'s, and misses any that passed through a generator or a hash. |

A native command draws from the kernel, unseen. So it is an assumption: two runs with the same arguments that read the same bytes are one run, ids included.

## Keys

The choice above treated random bytes as ids. They are also keys: [anybody could compute them](bugs/anyone-can-compute-a-tasks-random-key.md), and [a second user was given the first one's](bugs/command-gives-another-users-key.md).

| Option | Why not, or why |
|---|---|
| Never reuse what has drawn | Every task with `ahash`, every Go or Python tool, and all their parents would run in every build. |
| Put the user in every key | No two people would share a compile. |
| Put the user in the key of whatever could draw | Every module imports `random_get`, and any parent may spawn one that does. |
| A secret for each cluster | Another user could still run the same task and get the same bytes. |
| **A secret for each job, and a result that is marked private when it ends** | Chosen. The mark goes up to each ancestor in the ledger, also from a child that was reused. |

A private result is one more value under its usual key, so a lookup costs no further call. A key holds 64 values, so the 65th user of one such task pushes another's out.

Now that [one list](../crates/command/src/known.rs) says which programs are compilers, the guess that a command "which has read something" draws only for that is deleted. The case under "What is impossible" is settled by the program's name, towards running again.

## Still open

This has a test that is expected to fail.

- A task that uses `ahash` runs again after any edit to its trees, which it did not under format 7: `a_map_that_seeds_itself_costs_a_task_no_reuse`.
  The SDK could seed `ahash` as it does the standard library, but that dependency added 11 packages to a lock file. Taking any draw of 64 bytes for `ahash`'s would make tokens of that length collide.

## A failure that was reused

A test that missed a deadline once exited with 7 for ever, even after `--no-cache` had passed. Never reusing a failure is simplest, but it taints the parent, and builds probe their compilers with commands that are
meant to fail. Letting a `--no-cache` success replace it leaves the plain retry wrong. A command's only input that is not in its key or its record is the real clock, so a failure is tainted if, and only if, it read that.
