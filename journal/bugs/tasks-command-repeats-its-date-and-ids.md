# A task's command repeated its date and its random ids

**Found** by an independent reading of the promises.

**How it showed.** A task ran `uuidgen` or `date` as a `Command` in two jobs of one user, and got the same answer.

**Cause.** A task's `Command` was cached unless it said `.call().cache(false)`.

**What was tried first.** The sign that [mends compiles](compile-is-reused-with-its-old-date.md) was tried on other programs: reuse a result only if the program neither sought the time zone nor drew more than a seed. Tracing shows that it is wrong both ways.

| Program | Its output varies | Sought the zone | Bytes from `getrandom` |
|---|---|---|---|
| `mktemp -u` | Yes | No | 8 and 8, which look like seeds |
| `date` | Yes | Yes | 8 |
| `sort` | No | No | 8 |
| `python3 -c 1` | No | Yes | 24 and 2,496, besides seeds |
| `node -e 1` | No | No | 8 and 48 |

No trace showed a read of the clock, even for `date`. Every WASI program in Go or Python draws too. So such a rule would end reuse for most asset tools, and still repeat `mktemp`'s names.
Reusing a result only once two runs agree would double the cost of a first build, and two runs on one day agree about the date.

**Fix.** A command that does not say `cache` is reused only if Kiln is sure of it.

| Command | Reused unasked |
|---|---|
| A compile | As before |
| Another WASI program | If it read no real clock and drew no bytes, which the host sees exactly. Two equal ones in one job draw different bytes. |
| Another native command | If it runs only the plain tools of `known.rs`, none of them is a script, and it did not seek the time zone |

The parent's node marks such a command in its arguments, so modules need no rebuilding, and its key differs from that of one that asked. Marking those that asked was the alternative. It would have changed the keys of `kiln ninja`, `kiln exec` and native Python tasks, which always say. Python's `kiln.command` sets the mark itself.
Turning `cache` off at the spawn was rejected too, since arguments of over 64 KiB are in a blob that the parent's node has not read.

No wrong result is reused. A command's old results are under the key that asks, and [format 13's parents are never reused](../../crates/node/src/reuse/entry.rs). A job that began before the upgrade keeps the old rule, so that its parents replay.

**Cost.** A pipeline that runs Go, Python or a native tool such as `sort` from a Rust task runs it, and the cached tasks above it, in every job until it says `.call().cache(true)`.

**Tests.** `a_tasks_command_draws_new_bytes_in_each_job`, `a_tasks_command_repeats_its_draws_only_if_the_task_asks_for_reuse` and `a_tasks_native_command_is_reused_unasked_only_if_its_programs_are_known_to_be_steady`.
