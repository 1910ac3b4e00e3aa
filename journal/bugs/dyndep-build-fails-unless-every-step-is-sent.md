# A dyndep file failed the build unless all its steps were sent

**Found** by independent testing of `kiln ninja` at de893528.

**How it showed.** After an edit to a Fortran module, every build failed with "it mentions 'b.o' twice".

**Cause.** The job applied dyndep files to its part of the graph, and took a statement about another step for an error.

**Fix.** [Only the client reads them](../ninja-graph.md).

**Test.** cli `a_dyndep_file_may_mention_steps_that_are_not_wanted`.

**Cost.** One more job for each level of dyndep files.
