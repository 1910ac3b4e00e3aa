# `kiln ninja`, tested independently

Small made-up projects were built with `--strategy remote` on a local cluster of two nodes, and compared with Ninja 1.13.2. A leak means that a marker was found in the nodes' stores. These are the results before any fix.

**Held.** No file was lost, and no object was stale.
- `--share` with GCC and clang: CMake's and Meson's precompiled headers, unity builds, a generated header with a path, macros with a path, coverage, split debug information, edits in one checkout, and checkouts behind a symlink or with a space in their path.
- Tools in a folder of one's own: a changed compiler, assembler or linker, a header or library that shadows another, `__has_include`, and linker scripts. The bytes were Ninja's.
- A kill, Ctrl-C, `kiln cancel`, a suspended client, and a paused or killed cluster, once each with an edit in mid-build. The next build left Ninja's bytes.

**Seven leaks,** each of a header that a local script made from a private file which the build file does not declare:
1. The secret went through an undeclared scratch file.
2. The header was undeclared and in a subfolder, and was made under Ninja, `--strategy local` or a build that was killed.
3. It was made from a key in the home folder, and then it was touched, its folder was renamed, or the build was killed.
4. The key was made earlier in the same build.
5. The key in the home folder was a symlink, or was in a folder such as `~/keys`.
6. `.kilnignore` named the file only after the header was made.
7. The header was a hard link to the private file.

**Four wrong results under `--share`:**
1. `-ffile-prefix-map` of a folder above the checkout was ignored.
2. With a map of only a subfolder, `__FILE__` was the placeholder, which passed unseen as a size or a wide string.
3. A constant computed from clang's name for a lambda's type went by the placeholder.
4. GCC's `-flto`, with `-g` only at the link, left the placeholder in debug information.

Once, a build succeeded past a paused cluster, but its job was shown as failed.

**Not tried:** the default strategy, changes to `/usr` itself, `--image`, `--map-path`, `--remote`, several users, and large projects.

[The entry on undeclared reads](ninja-undeclared-reads.md) says what became of the leaks, and [the one on sharing](sharing.md) of the wrong results.

## Again, once the farm replayed local steps

The method was the same, but with Ninja 1.11.1, and the cases were chosen by reading the code.
No output that the build file declares was uploaded. Every leak was of a file that only its times tell from a source.

| Case | Before | Now |
|---|---|---|
| A script writes a header among the sources, and a second build folder compiles it. Neither CMake nor Meson wrote the build files. | Leak: each folder had its own record. | The record belongs to the folder that the inputs climb to with `..`. |
| Ninja runs that script in one of CMake's folders, between two builds of Kiln's in another. | Leak: Kiln took the log's entry for one of its own. | Each folder has its own list of Kiln's builds. |
| The script is a custom target of CMake's, under Ninja 1.11. | Leak: it has no output, so its logged time is 0. | The next entry of its build dates it. If it was the last, the leak remains. |
| A precompiled header has no depfile, and a header that it includes was edited after Ninja made it. | The replay's header replaced it, so an object differed from Ninja's. | Only a step with a depfile has its header replaced. |
| Ninja runs the script in one folder, and Kiln builds in another. | Leak | Open. Kiln cannot know of every build folder. |
| A script leaves a process behind, which writes the header later. | Leak | Open |
| Another project's build makes a header that `-I` finds. | Sent | The manual now calls it a source. |
| A build is killed by SIGKILL during a script, and a header is replaced before the next build. | Its compiles run here, even after it is saved again in place. | Open. Nothing says when the script ended. |

**Options that were not built.** One record for all of a user's projects would withhold another project's outputs. But a checkout made while any script runs would then count as made, which on a CI machine is nearly every checkout.
A process that outlives a killed build could note when its scripts end, but what kills a CI job kills that process too.

**Held.**
- A link that goes on to copy a key, with `cp` or `cmake -E copy`. An undeclared header in CMake's build folder, after the build file was written again.
- SIGHUP, SIGTERM, SIGQUIT and a closed pipe each ended the record's span.
- On a farm of one slot, 20 and 22 of 40 compiles were taken back, the second time with an edit in mid-build. The script ran once, Ninja then had nothing to do, and the bytes were Ninja's.
- The sandbox's 11 tests of its boundary and 7 of its limits, with every command given the ids 0:0 and then 501:20. Two things differ under the nested user namespace, and five tests had to be told of them: the first process is number 3, and `setns` reaches the kernel, which refuses it.

**Not tried:** `--share`, `--map-path`, Meson, large projects, several users, and faults of the cluster during a replay.
