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

**A cached parent that does not say keeps the old seed.** It may be in a job that the last release began, and other bytes could give its children other ids. Building it again cures it.

Without reuse, as under `--no-cache` or `kiln rerun`, every task is seeded from its id.

## Still open

Each has a test that is expected to fail.

- A cached parent in C, or with format 7's SDK, draws the same for all inputs: `a_cached_parent_that_is_silent_about_its_tables_draws_other_bytes_for_another_input`.
- Commands that read the same things share their ids: `a_command_draws_its_own_id_for_an_input_that_it_does_not_read`.
- A task that uses `ahash` runs again after any edit to its trees, which it did not under format 7: `a_map_that_seeds_itself_costs_a_task_no_reuse`.
  The SDK could seed `ahash` as it does the standard library, but that dependency added 11 packages to a lock file. Taking any draw of 64 bytes for `ahash`'s would make tokens of that length collide.

## A failure that was reused

A test that missed a deadline once exited with 7 for ever, even after `--no-cache` had passed. Never reusing a failure is simplest, but it taints the parent, and builds probe their compilers with commands that are
meant to fail. Letting a `--no-cache` success replace it leaves the plain retry wrong. A command's only input that is not in its key or its record is the real clock, so a failure is tainted if, and only if, it read that.
