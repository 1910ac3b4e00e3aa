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

[The entry on undeclared reads](ninja-undeclared-reads.md#seven-holes) says what became of the leaks, and [the one on sharing](sharing.md) of the wrong results.
