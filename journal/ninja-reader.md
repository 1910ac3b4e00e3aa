# Reading Ninja's files

## The problem

`kiln ninja` needs a build file's whole graph, and its guest must read dyndep files. Of the published readers, n2 keeps its graph private and has no dyndep,
and turtle-build has no response files. So `crates/ninja` is written afresh, from the format's rules and from trying odd files on Ninja 1.11.1.

## Choices

- **It does no I/O.** The caller loads files, so the same code runs in a guest and under the fuzzer.
- **A value with no `$` is a slice of its file.** Nearly all of a large build file is such values, so they cost one `memchr` and no copy.
- **Commands are expanded on demand.** Reading expands only `pool` and `dyndep`.
- **Includes and the search for cycles use explicit stacks.** Only a rule's variables recurse, and a rule has at most eleven. A value may expand to 64 MiB, and all of them to 4 GiB.
- **It refuses what Ninja refuses,** such as a byte order mark, lone carriage returns or a last line with no line break, and names the cause. To accept the last would be to accept a truncated file.
- Paths and commands must be UTF-8, because trees and commands' arguments are. Ninja takes any bytes. Comments and descriptions may be in any encoding.

Trying Ninja showed two things that are easy to get wrong. An edge that sets no variable sees its file's variables before its rule's, and any other edge sees them after.
An edge's own variables are visible in its paths, but not in each other.

## How it compares

For LLVM 16 with clang and lld, `examples/commands.rs` prints the same 4,795 commands as `ninja -t commands`, byte for byte.
These are the processor times of the two, as means of five runs on a busy machine. Kiln's is a development build.

| Build file | Ninja | Kiln |
|---|---|---|
| LLVM's, 13 MB | 166 ms | 94 ms |
| A made-up one in Meson's style, 93 MB, with one default target | 405 ms | 177 ms |

Of 10,000 random sets of files, a fifth of the files damaged, both gave the same commands for 5,278 and both refused 4,683. They differed on 39:

- Sixteen had a cycle, which `-t commands` does not look for. `ninja -n` fails on them too.
- Nine had `/` as a whole path, which Ninja 1.11 turns into nothing. Kiln keeps it.
- One was a fault in the reader, now fixed: a rule that sets no `rspfile` still hides its file's.

## Still open

The other 13 differences were not read. The fuzz target has run only its 2,001 seeds, and has no corpus. Depfiles and dyndep files were not part of the comparison.
