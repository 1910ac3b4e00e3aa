# An edit during `kiln exec` left a stale output that looked fresh

**Found** by independent testing of commands.

**How it showed.** A source was saved 4 s into `make check`. The output of its old text was dated after the save, so the next `make` kept it.

**Cause.** Outputs were dated when they were written back, though they derive from the inputs as they were sent. A time that `cp -p` had copied was read from the source as it was by then.

**Fix.** Before it writes, the client looks at all that the program was given from this machine. All outputs are dated before the earliest change (`files/write/dates.rs`), a compile's too.
Always dating them at the start would need no scan, but would lose the seconds between them. Refusing the result would fail every recipe of a parallel `make`.

**Test.** `outputs_are_older_than_a_source_that_was_saved_while_they_were_made`.

**Cost.** `-o` scans the metadata of the mounts, and of an image that is a folder, once more. That was not timed.
