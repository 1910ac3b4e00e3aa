# Files' times

## The problem

Every file was dated 2000-01-01. Clang checks a precompiled header or a cached module by its inputs' sizes and whole seconds, so after `LIVES = 3` became
`LIVES = 5` it compiled the old code and exited 0. `test -nt` and `cp -u` were as wrong: nothing was ever newer, not even what the command had just written.

Three kinds of program want three things.

| | Needs |
|---|---|
| Precompiled headers, module caches | A time that changes with the bytes, and is equal in the command that makes the cache and the one that uses it. The first may be reused from another checkout. |
| Newer-than tests | The real order |
| An image's `.pyc` files | The real time |

**No function gives the first two.** To be equal in all checkouts, a time must depend only on the tree. But two checkouts of one tree can have
opposite orders. And the calls do not show which is wanted: a compiler that checks a precompiled header, and `make` with nothing to do,
each read one file and then ask for the times of others.

## Options

Only the last was built. The rest fell to the counterexample beside them.

| Option | Fails when |
|---|---|
| Real times, observed | Always right. But every compile asks for its headers' times, so nothing is reused after `touch` or between checkouts. |
| Real times, not observed | A colleague's precompiled header is reused, records their times, and is refused here for ever. |
| Times from the bytes alone | A newer-than test is right half of the time. GCC's `#pragma once` merges equal headers with equal times. |
| A rank in the real order, plus a hash | Two fresh checkouts have different ranks. |
| The time at which the cluster first saw those bytes | An edit that is undone makes a source older than its output. It also needs state that is never lost. |
| Run again with real times whenever a file was asked about and not read | That is just what a precompiled header's user does, and it is then refused. `__has_include` would run most compiles twice. |
| Tell them apart by a third run, with all times shifted by a second | Sound for programs that do only one of the two. But each compile with a module cache would rebuild its modules twice. |
| Search what it read for the times that it was shown | Clang stores them at any bit offset. A 30 MB file has 240 million, so a given 30-bit time turns up by chance one time in five. |
| **Times from path and bytes, a table of real ones on request, and a second run for plain comparers** | A program opens a file, and only then compares two others. |

## The choice

`crates/format/src/times.rs` is the rule. Derived times span 19 years, so an edit keeps its file's second once in 600 million.

**Real times are a second tree,** with a symlink for each path. A field in a tree's entry would have changed the format, the observation records and some seventy
matches on an entry. A table needs none of that: a lookup in it is observed like any other, so touching a file runs only the commands that asked about it. An image can carry its own.

**`kiln exec` adds the table when a run shows the need,** as it does standard input. A compiler opens its source before it asks about anything that it will not read.
A program that picks the newer file asks first. A false alarm costs a second run and some reuse, and gives what a local run would. The case that is missed is the stated limit, and `--times real` is its cure.

**What a command writes gets a counter, and not the clock,** unless it has real times. An archive of files that it has just made is then the same each time.

The price is that asking for a file's size now depends on all its bytes, since WASI has one call for both. Blobs' own `len` and `read` are as precise as before.

**A false alarm is not harmless** when the program checks a record of derived times, as an independent check found. Clang opens an empty source and never reads it, so it ran again with real times and refused its precompiled header.
Opening an empty file now counts as reading it. An input that clang ignores, such as an object file beside `-c`, would still do that, and needs `--times content`.

## Still open: programs like `make`

Checked independently, by tracing clang 22 for files that it asks about and never opens.

| Command | Never opened | Reads a binary file |
|---|---|---|
| Compiles with `<vector>`, or makes a precompiled header of it | 0 | No |
| Uses that header | 73 | Yes |
| Makes one of a map's three modules, in a cache or by name | 2 | No |
| Uses that module | 2 | Yes |

So "it never opened two files that it asked about, and read only text" would catch `make`, and spare plain compiles and precompiled headers. But it would also catch the maker of a module and not its user, who would then refuse the module.
It would catch any tool that checks that two files exist, too, and end its reuse between checkouts. A run with shifted times would clear the maker, but not those tools. Neither was built.
`a_program_that_reads_its_rules_first_is_told_which_file_is_newer` in `crates/cli/tests/cluster/tools.rs` is expected to fail, and `docs/tools.md` lists all that is missed.

## Results of format 7

Their records do not say whether a length came from `stat`, nor whether random bytes were drawn. So a stored result now ends with the number of its rules, and one without
is used only if its module imports none of the calls that have changed and it could not spawn (`crates/node/src/reuse/entry.rs`). Changing every key would have been simpler, and
would have thrown away all pure tasks' results too.

That was not enough. In a real upgrade every stale result came back, because a new leader records its predecessor's last ten seconds again, with today's number. It now skips jobs that began in format 7,
and a live job's earlier results are tainted, so that no parent passes them on.

Old observation records stay. A command's result has a new field, so no old record matches a new result's digest.
A Rust task's could, if it asks for a time and gives the same result under both rules.
