# Hard links

## The problem

A tree held two names of one file as two files. So a header that was included by both names broke `#pragma once`, a write through one name was not seen through the other,
and links that a command made came back as copies. Format 9 mended that for `kiln exec` alone, with a list beside the mounts. A test that was expected to fail showed that a handle still lost them.

## Options

| Option | Why not, or why |
|---|---|
| Take files with equal bytes for one | Compilers would skip a header that is a copy of another. |
| A list beside the mounts, and one beside the result | 91f6ce3 has it. A handle carries nothing, so `kiln put`, images, tasks and `kiln ninja` had copies. The list is read whole, so it stopped at 25,000 names, and any change to it ran every command again. |
| A new kind of entry, with a number for the file | A node of format 9 refuses the whole folder as corrupt. A folder's handle would depend on names outside it, and one tree placed twice in another would link files that never were. |
| Bytes that old readers pass over, such as a branch's first name | 255 bytes for a folder, and no way to point to more that the collector would follow. |
| One table at a tree's root | A subtree loses it. A task nearly always takes a subtree of a command's files. |
| A file for each name, listing all the others | A tree's length, and the scan's memory, would be quadratic in a file's names. |
| **A table in each folder where a file's paths part** | A folder's handle depends only on what is in it, so links survive taking a subtree, and placing a tree in another. It costs one more lookup in each folder in which a command finds something. |

The second and the last were built. `crates/format/src/hard_links.rs` has the encoding.

## How it is used

**Listings leave tables out, in one place** (`Reader::list`). So no guest or client sees one, and a task that rebuilds a folder from its entries drops the table, which might no longer be true.
Anyone can still store a wrong table, so every reader joins only names whose bytes are equal.

**Reuse is exact** because a row is observed like any symlink. Linking two other files in a folder that has a table runs nothing again. A folder's first link runs again all that found something in it.

**Names in two mounts** are in no one tree. `kiln exec` makes a table of those, and mounts it at the command's root. Dropping that would have lost what format 9 could do. If the image's symlinks move a mount, the node rewrites that table.
Clients are upgraded last, so a node turns the list from a client of format 9 into such a table too.

**WASI** binds all of a file's names to one node when the first is found. Binding each only as it is found leaves old bytes in a moved folder that was never opened.
`fuzz_wasi_files` now also starts from linked files, and compares the stored tables with Linux's inodes.

**A native command's view** shows the names as one inode. But an overlay copies a file up under only the name that was opened, unless it has an index, which needs privilege.
Copying every linked file up at the start would read all of a Cargo `target` folder, and make the result depend on it. So the command runs first with none copied up. If it wrote at, moved or removed such a name,
it runs again with that file copied up and linked. Format 9 gave a third run all linked files. That would now include an image's, so each run adds only those that it changed, and all but the first share one limit on time.

**`kiln ninja`** lays steps' rows over each other like any files (`crates/steps/src/hard_links.rs`). Linking a file moves the status change time at all of its names, so the client now knows its own writes by inode, and not by path.
It mounts a table between its folders only if that has rows, since a table costs a lookup for each file found. A link that a step makes between two folders is in no table until the next job.
Sending back all that read such a name would be simpler, but GN copies headers with `ln`. So only a step that changes the file, or looks at two of its names, waits (`build/job/links.rs`).
For staleness, an inode in each file's state would make a copied checkout stale, and a source stale once a step links it. Each step has a digest of which of its places are one file instead.

**Older results.** A record of format 9 never asked for a table, so it would match a tree that has one. Dropping old results is not enough: the task runs again on the old tree, gives the same digest,
and so makes the old record count again. So the last step of the index has a new key too. Results of tasks that use no files and spawn nothing are kept, for their exact arguments.

## Checks

Six clients ran 300 scripts of writes, `ln`, `mv`, `rm`, `-ef` and `stat` on randomly linked folders, locally and as native commands with `-o`, on four nodes. One node was paused for 12 s, and another killed.
All 300 printed the same, and left the same bytes and links.

| The client's processor time, in a debug build on a busy machine | 10,000 names | 100,000 |
|---|---|---|
| `kiln put` | 0.4 s | 4.4 s |
| `kiln get` | 1.6 s | 11.7 s |

A native command that wrote through one of those names took 0.2 and 0.3 s.

## Still open

- A command's output has every name of a file that was copied up or linked, even one whose bytes have not changed. For a native command, removing a folder of linked files copies them up, which takes memory.
- Names in two mounts are copies to a task's `Command`, [which no change can alter](what-a-handle-cannot-say.md).
- Nodes and clients of format 9 see copies, and the table as a folder, [though seldom](rolling-upgrades.md#checked-independently). So a leader taints every result of such a node. To leave it unrecorded would not do, since a newer parent could be built on it.

**Tests.** Those with `hard_links` in their path, `a_handle_depends_only_on_the_links_inside_its_folder` and `outputs_are_joined_and_parted_*`.
