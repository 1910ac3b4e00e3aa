# A local step ran before its depfile's input was made

**Found** by independent testing of `kiln ninja` at de893528.

**How it showed.** It compiled against the old generated header, and the build exited with 0.

**Cause.** A depfile's inputs made a step stale, but did not order it.

**Fix.** They become [edges of the one graph](../ninja-graph.md).

**Test.** cli `a_local_step_waits_for_a_header_that_only_its_depfile_names`.

**Cost.** One more survey if such a header is stale. A cycle through a depfile now fails, as under Ninja.
