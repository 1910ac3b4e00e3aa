# `kiln exec` wrote a line of its own into the program's piped standard error

**Found** independently, at bdb6977.

**How it showed.** The pipe began with "starting a local cluster".

**Cause.** Code that other commands share printed notes wherever standard error led.

**Fix.** Unless standard error is a terminal, `kiln exec` holds back all notes, and shows them only if it fails.

**Test.** `exec_writes_no_note_of_its_own_to_a_pipe` in `crates/cli/tests/cluster/local_disk.rs`. It was seen to fail without the fix. The
script and its control now hold.
