# `kiln exec -o .` kept what the program had removed or renamed

**Found** by independent testing of how results are written, at de893528.

**How it showed.** `mv old.c new.c` left both.

**Cause.** A native result's removals were not read, and a WASI result had none.

**Fix.** Removals are made where a mount is written back in place. There `exec` asks a WASI program's result to list them, with a setting that is part of its key. See [the design](../one-writer.md).

**Test.** `exec_removes_in_place_what_its_program_removed` in `crates/cli/tests/cluster/ninja/replacing.rs`.

**Cost.** Such a WASI command shares no result with one that is not written in place.
