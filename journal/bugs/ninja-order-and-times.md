# Where `kiln ninja` differs from Ninja: order and times

Checked independently: 36 odd build files under both tools, with edits between builds, and a small CMake project and a Meson one through nine builds each.
Each of three nodes was killed in turn while 30 steps appended to one file: it had each line once. Ctrl-C and 20,000 tiny steps were right too.

## Fixed

- A step that carried on without an unordered step's output kept its result if that output's folder was missing too. Only the first missing name is observed. It now follows all that is made in that folder.
- A nested `make` stayed stale through three edits, since times on the cluster derive from bytes. With the default image, a command that names it now runs locally.
- A step that used an unordered step's undeclared output, an output among the sources or a pattern read the old file, missed it or failed. One that followed an unchanged `restat` output had its side effects twice. [The design](../step-views.md#steps-that-ran-too-soon).
- A step failed if it left a name that is not UTF-8. It now runs locally, as does one that lists such a name or looks for one.

## Still open

[Times](../ninja-times.md) and [private files](ninja-keys-uploaded.md) have their own files.

- A step that lacked a later job's undeclared output runs again with nothing undone. [A fix for that lost files](../step-views.md#checked-independently), and was removed.
