# One rule for using a result from the farm

## The problem

The old client tried any command on the farm, and then asked whether that had been sound. The question had over twenty
conditions in five files, and each new case added one. It also replayed whatever a step had done, removals included, and most
of the ways to lose a file began there.

## The rule

A result is used only if its step succeeded, saw what it would see here now, and changed only its outputs and their side files.
Anything else is thrown away. `crates/build/src/farm/accept.rs` has all of it. The sandbox already lists each path that a
command found, missed or listed, so the check is an `lstat` for each row, against the copy of the tree that the batch was given.
One comparison covers an edit during the step, a file that is not on [the list](allow-list.md), a private file and a new compiler.

Outputs are dated just before the check began. So an edit after the check is newer than they are, and Ninja's rules take over.

Retries are apart from the rule, in `retry.rs`. They can only change where a step runs.

## What the sandbox cannot see

| | Options | Chosen |
|---|---|---|
| `__DATE__`, `__TIMESTAMP__` | Search the sources for the words, as before. That also finds comments, and misses a pasted token. | A compile's `TZ` names a file that does not exist. The C library opens it only to format a date, so the miss says exactly that a macro was expanded. In OpenTTD it caught `rev.cpp`, and nothing else. |
| `PATH` | Sending the user's would keep any two users from sharing. | Compiles get the usual one, behind an empty folder. Each name that is missed there must lead to the same program under both. If not, the build goes on with the user's. |
| Other variables | Sending all would send secrets. Parsing each language's way to read one was the old design, and missed compiled programs. | Compiles get the variables that compilers are known to read. A named step falls back if any file that it read, programs included, has the name of a variable that it lacked. |
| Clang's precompiled headers | `-fno-pch-timestamp`, as before, gives other bytes than Ninja's, and a header that was made here still failed there. | Such steps see real times. |
| `#pragma once` | GCC takes two files with equal bytes and times for one. That was found by the differential test. | A compile that read such a pair is tried again with real times. |
| `--map-path` | Searching outputs for the mapped path finds every `assert`. | A step is mapped only if each mention of the folder is a path to open. A macro, a run path or coverage keeps it at the real one. |

Three misses are excused, since they cannot matter: a compile's own old outputs, a program that has the name of a folder of
headers (GLib's `gio/gio`), and clang's listing of `/opt`.

## A wrong guess: falling back is always safe

It is safe for the files as they were. But it starts the step later than the user thinks. Independent testing had a named step
begin with `rm -rf site`, and moved a file into `site` while that ran on the farm. The result was rightly thrown away, and the
step then ran here and deleted the file. Ninja could have started it as late, but did not seem to. So a step now fails if a try
shows that it would remove or rewrite something outside the build folder that has changed since it was sent (`overtaken.rs`).
That needs a try that got far enough to show it, so [what has changed is also copied first](bugs/late-step-deletes-what-no-try-showed.md).

## Memory, and the job's root

The root used to hold the graph, and asked for over 1 GiB, which kept builds off small nodes. Now it starts a batch and waits, in 256 MiB.
The search for a step's memory has moved to the client, and a step that fits no node falls back like any other.

## Real projects

Each was built with `--strategy remote` and a captured image, on one local node of 12 slots, without optimisation. The machine's load was 50 to 240, so no times are given.

| | Steps | Here by design | From the farm | Fell back | Jobs |
|---|---|---|---|---|---|
| GLib 2.74, cold, first version | 1,321 | 34 | 1,128 | 159 | 28 |
| GLib, cleaned, after [the fixes](allow-list.md#what-the-first-real-builds-showed) | 1,321 | 34 | 1,287, of which 1,027 reused | 0 | 12 |
| GLib, cleaned again | 1,321 | 34 | 1,287, of which 1,278 reused | 0 | 12 |
| OpenTTD 13, cold but for ten small steps | 767 | 347 | 417 | 3 | 9 |
| OpenTTD, cleaned | 767 | 347 | 417, of which 416 reused | 3 | 7 |

Every file and mode of GLib's equalled Ninja's. OpenTTD was compared with a build in which every step had run on the client. Its 1,103 files were equal, but for `rev.cpp.o`,
which has `__TIME__`, and the program. Its fallbacks are that file, and two compiles that include a source called `*.hpp.sq`, which a cold build has no depfile to name. LLVM was not built.

Two faults came unplanned. The machine's C library was upgraded between two builds: 875 reused results were refused, the image was captured again, and the compiles ran anew.
Then the node's disk filled in the middle of a build, and the remaining 211 steps ran on the client.
