# An undeclared output with a date stayed stale

**Found** by independent testing of `kiln ninja`.

**How it showed.** After an undeclared input changed, Kiln kept a header that it had written itself, warned once and exited 0.

**Cause.** Any file that differed between one run and two was taken for a patch.

**Fix.** A file that also differs between two single runs differs by chance, and is written.

**Test.** cli `an_undeclared_input_renews_undeclared_outputs_and_repeats_no_patch`.

**Cost.** None.
