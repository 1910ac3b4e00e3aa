# A client that is 80 ms away

**This is not in the product.** A skipped upload can leave a job waiting for a holder, and it has not been checked independently.
Its code is `journal/patches/distant-clients.patch` in cf5d1c94, which applies to 617d55c0.

## The problem, and the roofline

A cached `kiln exec` took 2.1 s, which is 26 round trips. The target is 0.5 s. The least is five: TCP, TLS, finding the leader, the submit and the join.
Reading an output that is not in the join's reply takes three more, since it needs a connection to a holder.

Most of the rest went on storing what the cluster had. An upload that sends nothing still asks for the roster, finds and holds its packs, dials a node and has it check and pin the object. An empty standard input was a second upload, after the first.

## Options

| Option | Verdict |
|---|---|
| Let a node do all of an upload's calls | It helps new data too, but needs a new call, and still a round trip or three. Not built. |
| A daemon that keeps connections open | It would save three. Not built. |
| Skip an upload if the folder's index says that nothing changed | Built first. A folder under 1 MiB has no index, so it gained nothing here. |
| **Keep a receipt for 15 minutes, under a handle that is worked out locally** | Chosen (`client/recent.rs`). If the job is refused or fails, the client uploads after all and tries again. |

## Figures

These are medians from `bench/distance.py`, with development builds and three nodes on a 32-core machine whose load was 150 to 190.

| Seconds | Before | With small blobs inline, leaders learnt in the probe, and receipts for the driver and made-up trees | And for small folders |
|---|---|---|---|
| `exec`, printing | 2.11 | 1.43 | 0.73 |
| `exec`, with a file | 2.56 | 1.71 | 1.04 |
| `ninja`, one output gone | 3.69 | 2.10 | 1.37 |
| `ninja`, all 11 gone | 3.19 | 2.29 | 1.41 |
| `ninja`, one edit | 3.29 | 2.32 | 2.14 |

The changes of the middle column were not timed apart.

## Still open

- The target is missed. What a command prints is fetched from a holder, however short it is.
- `kiln ninja` lists and joins its steps after the job has ended, and a changed folder costs a whole upload.
- A leader that is not among the first three contacts costs two more round trips.
- If every holder of a part of a skipped upload is down, the job waits for one, where an upload would have replaced it. Ctrl-C drops the receipts.

## With one job for a build

`bench/distance.py` gives a client longer round trips to three local nodes. These are release builds of 48e6dd46, with every result there, one run each.

| | Near | Far | Round trips |
|---|---|---|---|
| One compile, at 400 ms | 0.26 s | 7.8 s | 19, where the target is 4 |
| Three compiles and their link | 0.36 s | 12.0 s | 29 |
| A cleaned GLib, at 80 ms | 3.6 s | 14.8 s | 140, where the target is 1 s more |

Downloading a step's files side by side saved one of 20 for the first row. Each further level of the graph costs about ten. By reading, six are the upload of the root: the roster, a hold, a pack, its listing, a version and the commit.
The rest add the batch and read its results. GLib has 14 levels, with its replays.

A batch could be given the changed files and make the root itself, which would leave about four for each level. That was not built, and would still cost GLib 4.5 s. The target needs the farm to follow the graph, and the client owns that so that only Ninja's rules decide what runs.

## Wide folders

A changed folder is stored whole, so 3,000 views of a folder of 3,000 files stored 9 million entries, where the steps use a few each.
A call that edits a tree would be the cure, but nodes of format 9 could not run a driver that imports it. Mounting each change by itself would make a step's key depend on what else is stale.
So past a million entries, a step is shown only the names that it is likely to use, and runs again if it looks for another (`steps/run/narrow.rs`). Folders of up to 1,024 entries are never narrowed.

| `bench/steps.py wide 9000`, one run each, at a load of 150 to 190 | Whole | Narrowed |
|---|---|---|
| Cold, on 12 slots | 136 s | 72 s |
| All reused | 62 s | 18 s |
| The root's computing then | 56 s | 14 s |

On a graph like LLVM's, 2,000 and 20,000 cold steps took the client 1.9 and 18 s of processor time, and 72 and 190 MiB. Reused, they took 2 and 62 s in all, but the load doubled between them, so whether the root is linear is not known.

## Memory

A real `dd` of 2.5 GiB failed at 2 GiB, passed with more, and began with that in the next build. On a farm, five of Blender's compiles passed 2 GiB after 45 to 100 s, and started again.
A limit reserves nothing, so a build of 64 steps or more now begins with two slots' share of the poorest node. The gain has not been measured.

## Overlapping an upload's questions

A trace of the client's calls, for one reused compile at 400 ms, gave this order.

| What the client waits for | Round trips |
|---|---|
| TCP, TLS and the first call; then the leaders, the nodes and opening the job | 6 |
| The upload: the roster, holds, a search, fingerprints and a hold for a stored pack, the new pack, its listing, a version and the commit | Up to 9, and 2 to dial the holders |
| Adding the batch and hearing of its end, reading the result, and closing the job | 4 or 5 |

Three of the upload's calls needed nothing from the call before them. These are unoptimised builds, in turn, three times each, at a load of about 130.

| Seconds at 400 ms | One compile | Three and their link |
|---|---|---|
| Before | 8.05, 8.13, 8.41 | 12.4, 13.3, 13.5 |
| Holds beside the search, and the version beside the listing (c1f806bc) | 7.66, 7.88, 7.92 | 11.8, 12.2, 11.9 |
| And the roster beside the search (c63dbfee) | 7.13, 7.57, 7.25 | 11.2, 11.6, 11.5 |

So each change saves about one round trip for one compile, which leaves **17, where the target is 4**. With a new connection, the least is 6: three to connect, one to find the leader, one for the result and one for its files.
To get near that, one call would have to open the job, name its files and run its batch, and the reply would have to carry small outputs. That is a new protocol, and was not built.
