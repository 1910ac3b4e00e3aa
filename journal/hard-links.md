# Hard links

A tree holds two names of one file as two files. So a header that was included by both names broke `#pragma once`, a write through one name was not seen through the other,
and links that a command made came back as copies.

| Option | Why not, or why |
|---|---|
| A new kind of entry in trees, with a number for the file | A folder's handle would depend on names outside it, so a checkout made by `cp -al` or pnpm would share less. One tree placed twice in another would link files that never were. Every reader of trees, and the observation records, would have to learn it. |
| A hidden table at a tree's root | Programs that list a tree would see it, and a subtree would lose it. |
| Take files with equal bytes for one | Compilers would skip a header that is a copy of another. |
| **A list beside the mounts, and one beside the result, as for times** | No handle changes, and a command with no links has the arguments and the key that it had. But a handle alone does not carry links. |

Only the last was built. The scan that uploads a mount notes the files with several links, so it costs no more calls. Links between mounts count; names outside them do not.
The list is an argument that is read whole, so reuse is exact, and any change to which files are linked runs the command again.

**WASI** binds all of a file's names to one node before the program starts.

**A native command's view** shows them as one inode, with one time. But an overlay copies a file up under only the name that was opened, unless it has an index, which needs privilege.
Copying every linked file up at the start would read all of a Cargo `target` folder, and make the result depend on it. So the command runs first with none copied up. If it wrote at, moved or removed such a name,
it runs again with that file copied up and linked. If that leads it to write another, a third run has them all. Each run has the whole limit on time.

## Still open

- A native command's output has every name of a file that was copied up, even one whose bytes have not changed. Removing a folder of linked files copies them up, which takes memory.
- `kiln put` and `kiln get`, mounts that are handles, images, `Command` in a task and `kiln ninja` still have copies.
- The list holds 2 MiB, or about 25,000 names. Further files are copies, and a terminal is told so.
- A mount whose path leads through one of the image's symlinks has copies.
- A result that format 8 stored has no list, so the links that it made come back as copies when it is reused.

**Tests.** `two_hard_links_are_one_file` and `hard_links_are_one_file_to_a_native_command_and_in_what_it_leaves`.
