# Files' times

Today's rule is in [the last section](#turning-the-default-round). The detectors before it were all given up.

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

## Programs like `make`

That rule missed a program that reads its rules first: it was told a stale file was fresh half of the time. `make` and `cp -ru` do so.

Checked independently, by tracing clang 22 for files that it asks about and never opens.

| Command | Never opened | Reads a binary file |
|---|---|---|
| Compiles with `<vector>`, or makes a precompiled header of it | 0 | No |
| Uses that header | 73 | Yes |
| Makes one of a map's three modules, in a cache or by name | 2 | No |
| Uses that module | 2 | Yes |

So no pattern of calls tells `make` from the user of a precompiled header. Other runs can. The last two options were built.

| Option | Fails when |
|---|---|
| Real times if a file is left unread and only text was read | The maker of a module gets them and its user does not, so the module is refused. |
| Real times for all but known compilers | No script or cooker is reused between checkouts, or after `touch`. |
| Real times if a file is left unread, unless that run fails | `make` with a broken source fails, and its stale success is delivered. |
| Keep derived times if shifting them changes the result | `make` that runs `zip` or `gzip` is taken for a compiler. |
| Look for clang's magic number in what was read | `make` that runs clang is. |
| If a file is left unread, run again with the order reversed, and keep a result that is the same | "Is any of these twelve newer than the stamp?" is true in both orders. 9d647f9 has it, and an independent check found that. |
| **Real times if a file is left unread, unless it refuses any other times** | Below. |

So such a program runs again with real times. The exception is one that then fails, and fails too when the derived times only move by two seconds, which keeps their order:
it checks a record of them, and its first result stands (`crates/cli/src/jobs/times.rs`). The cost is that a program which only checks that files exist is not reused in another checkout.
The test of that reuse was given up with it, since nothing tells such a program from one that compares.

| Program | Runs when nothing is reused |
|---|---|
| gcc or clang, by name; `make`, `ninja`, `cmake`, `meson` or `rsync`, named anywhere in the command | 1 |
| Any that reads each file that it asks about | 1 |
| One that only checks that files exist | 2 |
| A script that compares times | 2, or 4 if it fails only with real ones |
| A script that uses a precompiled header | 3 |

Apart from the compilers', the names only save runs. Naming the compilers also ended clang's refusal of a header when it was given an input that it ignores.

By hand, as native commands: GNU make, by name and inside a script, and `cp -u` after a read, each followed the real order both ways. Clang took its precompiled header, by name and through `sh -c`;
both were reused in a copy of the checkout; and through `sh -c` it refused the header after an edit of the same size. The script `stale-precompiled-header`, which also tries modules, still holds.

**What is impossible.** Take one program that reads `a` and `b`, asks for their times, and prints the newer; and a compiler, which makes the same calls and here prints the same. One run cannot tell them apart.
So either every compile runs twice, or none is shared between checkouts, or the first program is told an arbitrary order. Kiln takes the last, and states it as an assumption. No fixed set of
variants covers a comparison with a date, either, since a program can choose one outside them all. A task's `Command` has no real times to fall back on.

The test of a compile's reuse used to print the time of a file that it never read. Such a program now gets the real time, as `stat` should. The test now reads that file, as the maker of a header does,
and `a_program_that_checks_a_record_of_a_time_*` stands for its user.

## Results of format 7

Their records do not say whether a length came from `stat`, nor whether random bytes were drawn. So a stored result now ends with the number of its rules, and one without
is used only if its module imports none of the calls that have changed and it could not spawn (`crates/node/src/reuse/entry.rs`). Changing every key would have been simpler, and
would have thrown away all pure tasks' results too.

That was not enough. In a real upgrade every stale result came back, because a new leader records its predecessor's last ten seconds again, with today's number. It now skips jobs that began in format 7,
and a live job's earlier results are tainted, so that no parent passes them on.

Format 9 raised the number again. A command's stored result may say wrongly that it compared nothing, so those of format 8 go if they could ask for a time or draw, and so do parents'. Other tasks' stay.

Old observation records stay. A command's result has a new field, so no old record matches a new result's digest.
A Rust task's could, if it asks for a time and gives the same result under both rules.

## Checked independently

At f1f9ceeb, `spells_a_comparison` was tried with eleven command lines, each on six pairs of files. `-nt` was always right, but the list of words was too short.
`cmp -s a b || cp -u a b; cat b` printed the old file three times, and `find -cmin`, `-ctime`, `-newerct` and `tar -N` never found the new one.
15b0a1e1 adds those and their relatives. A comparison inside a script's file is still not seen.

## Turning the default round

**The problem.** Independent testing of de893528 fooled the detectors in five ways, each with exit code 0: reading all that is compared, comparing with the clock, an empty stamp, a compiler's name as an argument, and a script called `cc`.
Each earlier repair had added one more sign to look for. The section above already shows that no set of signs can be complete.

| Option | Verdict |
|---|---|
| Note opens as well as reads | It mends only the empty stamp. |
| Real times, observed only when `stat` is called | `cat`, Python and Rust's `fs::read` call it on all that they open. The mount has `default_permissions`, so the kernel asks for a folder's attributes just to enter it. |
| Real times for all but compilers | Right. But CMake's archives and GN's stamps have `rm`, `touch` and `cmake -E` in their lines, and each would end a job. |
| **Real times for all but compilers and a few plain tools, found by reading the line as a shell does** | Chosen, and the only one built (`crates/command/src/known.rs`). An omission costs reuse, and never a right answer. |
| Let a job date its own steps' files, so that such a step need not wait for the next job | Those times would again be made up, and would differ from the ones that the files get on the disk. |

A name is not enough, so the client also checks that each program is an ELF file. `kiln ninja` cannot look into an image that is given by its handle, and trusts the names there.

`kiln exec` runs a program once, where it took up to four runs. One thing that worked is lost: a script that uses a header which a named compiler precompiled is now refused by clang, until it is given `--times content`.

A compiler still sees a made-up time in `__TIMESTAMP__`. An image's folders and symlinks have no real times, and a downloaded image keeps the table that it came with.
