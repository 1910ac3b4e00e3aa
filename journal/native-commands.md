# Native commands as tasks

[The sandbox](native-tools.md) ran one command over trees, and nothing used it. It had to become a task like any other, without changing any existing spec's keys or its children's ids.

## Decisions

These were reasoned, and only the chosen one was built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What marks a spec as native? | Its module is a tree: the image. The image is also the mount at `/`, and the identity leaves the module out. No host call or message changed. | A field for the kind: a new version of `kiln.wit`, and a spec with no module. The image in the identity: installing any package would miss every result. |
| Which platform is in the key? | The set of platforms in the roster when the job is admitted, inherited by each task that may grant `native`. The command could be placed on any of them, so a result from any is one that running it could give. A node outside the set taints its result. A command's labels are in the key too, since they narrow the set. | One platform for each job, as with NaNs: a farm of two processor models would leave half of its nodes idle, or reuse none of their work. The cost of the choice is that a new model starts afresh. |
| Are platforms in `Spec::hash`? | No, only in the two keys for reuse. | Yes: a repeated submit would be refused as another job once the farm had changed. |
| Which nodes may run it? | Those with a label that the node gives itself. | A field: the roster, the scheduler and the refusals all know labels already. |
| Several cores | They are an argument, and so in the keys. On the node they count as load, and keep new attempts from starting. The scheduler reads them from the spec, holds that much room until the node has reported, and charges them to the user's share. A command may still start on a node that has only one slot free. | Waiting for several slots at once: every rule for turns and preemption assumes that one victim frees enough. |
| Is the limit on memory in the key? | No, though the command can see it. | Yes: a build that tries again with more would first fail again on each later run. |
| Are failures reused? | Never, since the clock and randomness cannot be observed. | |
| Does it give up its slot to fetch? | No. | Its other threads may be computing, so it would have to be frozen for each fetch. |
| How does a parent learn what was observed? | A blob in the result, if it asks. Any inputs that reuse the result would give the same list. | Fetching the observation record: that may be lost, is made coarser when large, and is saved only for a success. |
| Long command lines | In blobs, once they do not fit in a spec, for both kinds of command. | A larger limit on specs, which every replica keeps in memory. |
| Folders' real times | Never shown. | Every lookup passes through folders, so any new file beside a source would miss. |
| `/proc/cpuinfo` | A whole `/proc`, with each name that is not a process covered by a mount. That is about 55 mounts for each command, whose cost was not measured. [It has since been replaced](native-proc.md). | `subset=pid`, as before, has no name to mount on. A folder of symlinks into it would list no processes. |
| Loopback | None. | Under cgroup v1, TCP buffers do not count against the limit on memory, and all namespaces share the kernel's pool with the node's own connections. This is from memory, and was not tried. |

## A wrong guess

`kiln exec` withholds standard input until a program reads it. It was first a file of one byte whose read ended the command. Every test passed, and `echo hello | kiln exec wc -c` printed 1:
`wc` takes a file's size and reads nothing. It is now a pipe.

## Checked

`crates/cli/tests/cluster/native` runs a shell from an image of a few megabytes, through the real client.

`examples/game` built ScummVM with one engine, 477 compiles and a link, by g++ 12 on five local nodes. One node was killed and another paused for 15 s meanwhile.
The program finds its game, and has the same bytes as a local build. At first 29 bytes differed, which were `__TIME__` and the build's id, so both builds now set `SOURCE_DATE_EPOCH`. gltfpack is equal too. All engines were not tried.

## Checked independently

46 scripts ran both locally and through `kiln exec`, again after each edit of a miss, a listing, a link, an interpreter or a mode. No result was reused after a change to what it had been shown.
But hard links, standard input and files' times [gave wrong answers on the first run](bugs/native-commands-differ-from-local-runs.md).

On five nodes beside four busy clients, a tree of 21 detached processes was gone within 0.1 s of a cancel, 0.3 s of its node's death, and 7.8 s of its node's pause. Each was tried twice.
The limits on memory, written files, threads and time held. A command reached neither a planted host file nor a server on loopback, and was refused without the capability or a native node.

## Still open

- Speed through the real store has been measured only once, at a load of 78 on 32 cores, which settles no target. These are medians of wall time, plainly and through all of `kiln exec --no-cache`, in a release build:
  `g++ -O2` 1,062 and 862 ms, or 1,416 on a cold node with an image of 268 MB; `g++ -E` 93 and 301; `true` 5 and 263. The last is unexplained. The threads that serve files have the bulk runtime's low priority, which may be why.
- Placement goes by where a command's counterpart last ran, and not by its record.
- A node whose sandbox breaks after it has started only logs that, and hands each command back.
- `kiln exec -o` deletes nothing.
