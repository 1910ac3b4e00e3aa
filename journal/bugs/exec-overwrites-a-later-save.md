# `kiln exec -o .` overwrote a save that was made while it ran

**Found** by independent testing of how results are written, at de893528.

**How it showed.** The user saved a file to which a slow program had appended. The save was lost, with exit code 0.

**Cause.** The merge never compared a mounted file with what had been stored.

**Fix.** A result is written only over what was stored. `kiln run` checks its inputs likewise, before it moves its outputs in. See [the design](../one-writer.md).

**Test.** The property tests in `crates/cli/tests/cluster/ninja/keeping.rs`, and `an_output_may_replace_an_input_only_as_it_was_stored`.

**Cost.** Of two commands that change one file at once, the second fails.
