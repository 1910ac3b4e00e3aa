# A task's command repeats its date and its random ids

**Found** by an independent reading of the promises. **This is still open.**

**How it shows.** A task runs `uuidgen` or `date` as a `Command` in two jobs of one user, and gets the same answer.

**Cause.** A task's `Command` is cached unless it says `.call().cache(false)`.

**What was tried.** The sign that [mends compiles](compile-is-reused-with-its-old-date.md) was tried on other programs: reuse a result only if the program neither sought the time zone nor drew more than a seed. Tracing shows that it is wrong both ways.

| Program | Its output varies | Sought the zone | Bytes from `getrandom` |
|---|---|---|---|
| `mktemp -u` | Yes | No | 8 and 8, which look like seeds |
| `date` | Yes | Yes | 8 |
| `sort` | No | No | 8 |
| `python3 -c 1` | No | Yes | 24 and 2,496, besides seeds |
| `node -e 1` | No | No | 8 and 48 |

No trace showed a read of the clock, even for `date`. Every WASI program in Go or Python draws too. So such a rule would end reuse for most asset tools, and still repeat `mktemp`'s names.
Reusing a result only once two runs agree would double the cost of a first build, and two runs on one day agree about the date.

**The one complete fix** is to cache a command that is no compile only if its author asks, as `kiln exec` does. It was not made. It silently ends the reuse that the manual promises to every existing pipeline, until that pipeline is edited and rebuilt.

**Test,** expected to fail: `a_tasks_command_draws_new_bytes_in_each_job`.
