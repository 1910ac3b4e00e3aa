# An interrupted generator left half an output

**Found** by independent testing of `kiln ninja` at de893528.

**How it showed.** After Ctrl-C, every build took the half-written file for fresh.

**Cause.** Kiln spoilt the step's entry in the log, but a generator needs no entry.

**Fix.** Like Ninja, Kiln removes the outputs that an interrupted step has changed. It also gives a generator a spoilt entry before it starts.

**Test.** cli `an_interrupted_generator_leaves_no_half_of_its_output`.

**Cost.** None known.
