# A command gave another user's key, and an old date

**Found by** independent testing of commands. The manual had called it an assumption.

**How it showed.** One user read `/dev/urandom` with `kiln exec`. A second ran the same command and got the same bytes. `date` gave the time of the first run.

**Cause.** Every command was reused, by anybody, whatever it had seen of the clock or of chance.

**Fix.** A node [marks a result private](../randomness.md#keys) if its guest drew bytes. It cannot see a native program's draws, so it marks all but the programs that Kiln knows. `kiln exec` reuses such a result, or one that read the clock, only with `--cache`.

**Cost.** Under `kiln exec`, scripts and most Go, Python and Rust tools run every time. Results of unknown native programs are not shared between users.

**Tests.** `crates/cli/tests/cluster/randomness.rs`, and `a_command_that_may_draw_a_key_*`.

**Holes in the first fix,** which independent testing of it found:

- A result was marked only if it succeeded, so bytes in a child's error reached another user through its parent. The mark is now made at the draw.
- Plain tools were shared if their words named no device. A symlink, a pattern or a working folder led them to one. Now only compiles are shared.
- The SDK announces its draw for hash tables. If a constructor had already made a table, no such draw came, and the first real one got those public bytes. An announcement after any draw is now ignored. This one has only its script, in `testing/known-bugs/fixed` at a632d0b4.
