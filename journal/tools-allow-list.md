# Sending only the tools that a build needs

## The problem

The first `kiln ninja` on a machine captured most of `/usr`: 6.5 GB in 94,000 files, which took 28 s before anything compiled. Steps looked at under 300 MB of it.
Any change to the machine's mounts or compiler meant another scan of all of it.

## The options

| Option | Verdict |
|---|---|
| Send only what steps miss | A compile stops at the first header that it lacks, and the loader at the first library, so one C++ source would need hundreds of tries. It remains as the way to mend a forecast. |
| Run one compile here under `ptrace` | Not built. It shows only that source's headers, and containers often forbid it. |
| Whole folders: the compiler's own, and `/usr/include` | Not built. That is 250 MB on the test machine before any library, and grows with every package that is installed. |
| The old capture, with a filter | Not built. It keeps a second way to judge a result, by the capture's age. |
| **Ask the compiler, follow names in files, and mend** | Chosen. |

`toolchain.rs` runs each compiler with `-v -E`, `-###` and `-print-search-dirs`, and takes every path that it mentions. It then follows `#include` lines whatever their conditions,
`DT_NEEDED`, `#!` and linker scripts. The files join the project's in one mirror, so one `lstat` judges both, and the capture's age and its second capture are gone.
A file in the user's cache keeps the list, the compilers' answers, and the stored object of each file by its stamp.

## What the first builds showed

| Wrong guess | How it showed | Change |
|---|---|---|
| Only files that exist matter. | Found on paper: a search for `/usr/local/include/stdio.h` in a tree with no `/usr/local` is a miss of a folder that exists, and the result is refused. | A predicted path adds as much of the way to it as exists. |
| What a compiler prints is all that it needs. | GCC's compiles, links and archives passed at the first try. Each of clang's went twice, since it knows GCC's folder by `crtbegin.o`. | That name is always predicted. |
| A miss costs one step one try. | In that build every step of the batch missed the same file, and the C sources compiled to the end first. | A batch is cancelled once four steps, and most of those that have ended, have lacked a tool. |

GNU `ar` loads every plugin that is installed. With clang on the machine, that brings a library of 110 MB into a build by GCC.
