# The last designs, tested independently

b26215dd was tested as a user would, on local clusters of real processes. The machine's load average reached 330, so the times below only show that nothing was stuck.

## Which files `kiln ninja` sends

**Method.** A project of three sources has an ordinary `config.h`, and a `key.h` into which CMake or Meson writes a random option, as in `cmake -DAPI_KEY=...`.
It was built with `--strategy remote` in 39 layouts. Each time, the node's folder was searched for the key, and the objects and the program were compared with a clean build by Ninja.

**Every output matched Ninja's, and Ninja then had no work to do.** The compile that includes only `config.h` ran on the farm, except where the test's own `PATH` hid Git and moved the assembler.

The key reached the node in these layouts, though [the rule](ninja-sources.md) says that it stays:

| Layout | Cause |
|---|---|
| `cmake .` in a checkout, even if `.gitignore` names `key.h` | `CMakeCache.txt` is a new file, and so a source. It is also an input of the generator, so `learn_inputs` puts every option's value in the vocabulary. With the cache ignored, the key stays. |
| `cmake -S src -B .`, where only `src` is a checkout | A build folder that contains the sources counts as a folder of sources. With a checkout around both, the key stays. |
| `key.h` is in a `FetchContent` clone or archive, in a generated folder that has a `CMakeLists.txt`, or in an ignored folder that has one. The project's `.gitignore` names it. | Such a folder starts afresh, without the `.gitignore` files above it. |
| `key.h` is in a submodule, and only the outer checkout names or ignores it | Only the nearest checkout is asked. |
| A tarball has `pyvenv.cfg` at its top, and its `.gitignore` names `key.h` | An environment's `.gitignore` is not read. |

It also reached the node where that entry says that it will: in a tarball that is configured in place, and among the sources of a checkout that another user owns or that has no `git` to read it.
Kiln gives no warning for those two. It then honours `.gitignore`, but not `.git/info/exclude`.

The key stayed in these:

- A build folder inside or outside a checkout, inside a tarball, or in a checkout with no commit. The same outside a checkout that another user owns, or without `git`.
- A header that was written among the sources of a checkout or a worktree.
- Checkouts under `/usr/src` and `/usr/local/src`.
- A project with a Meson wrap or `FetchContent`, whose own sources did compile on the farm. So did a source with a new, uncommitted header.
- `__has_include("key.h")`, and a tracked `key.h` later on the search path. Neither compile used the wrong header.
- Any of three leaking layouts, once a `.kilnignore` in the header's folder or above it named the header. One among the sources does not cover a build folder outside them.

## Which job a name means

No wrong job was found on four shards that archive every 0.6 s. These were tried: 30 submits in a row, each followed by a lookup by name and with no argument; a submit after 16 at once; repeating an older job's `--key`; `rerun`; `--user`; `ninja --name` with each strategy; and restoring pinned jobs twice.

`kiln ninja --name` makes no job if no node runs native programs. It warns that the cluster cannot be used, and the name still means the older job.

Clocks were not skewed, since a test in the suite does that.

## Revocations after a backup

Eight credentials were checked after restores into a working cluster and an empty one. Their names had been revoked, added again, revoked twice, or changed from operator to user since the backup. Each was let in or kept out as [the manual](../docs/backups.md) says.
A revocation from another operator's folder was lost, as documented, and a second restore from that folder brought it back. A damaged line of `name-changes.jsonl` stopped the restore, and was named.

**Restoring an emptied local cluster with another operator's `--credential` fails,** with "the node has yet to hear from shard 0". It did so in each of five clusters, with or without a revocation, and on a build from before that design. The cause was not traced.
It matters once `operator` has been revoked. Copying the other credential over `operator.pem` works, even after that failure.

## Lease rounds

By reading, no welcome or grant can rest on a confirmation that began before its request. `start_round` moves the waiting requests into the round before it asks for the confirmation, and later requests wait for the next round.
Only one round runs at a time, and both of its lists are emptied before another can begin. A node that has changed meanwhile says hello again, and so waits again.

## Newcomers and contacts

| Cluster | Trial | Result |
|---|---|---|
| 7 nodes | Three restarts, and a crash of all after which three nodes came back first | Ready in 1 to 5 s, with the old job |
| 7 nodes | A node restarts while another is paused or dead, six times | It had run a job within 3 to 11 s |
| 12 nodes with relays | The same with a paused node, which is then killed, under 150 jobs | 1 to 8 s, and every answer was right. A first run took 20 s once, before the module had been compiled. |
| 20 nodes, 10 contacts | A node restarts while 11 others are paused or dead, three times | 1 to 11 s |

No cluster was large enough for appointments, or for the 16 contacts from which a newcomer asks one at a time.

## Shared compiled code

Three nodes with separate caches asked at once for a module of 2 MB that a fourth had begun to compile, one of them for another user. That node was left alone, paused or killed. Every answer was right, and each node compiled for itself, as it should when the compile outlasts its wait.
When the fourth had finished and was then paused, the three fetched its code and compiled nothing.
