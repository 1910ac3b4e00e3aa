# A step that waits for a server never ended

**Found** while fixing a download that left an empty file.

**How it showed.** A loop such as `until curl ...` ran for ever on the cluster.

**Cause.** A step is sent back to the user's machine only once it has ended.

**Fix.** The sandbox ends a step at its 32nd refused socket. One that tries less often goes on, so that its other inputs are seen.

**Test.** cli `a_step_that_waits_for_the_network_ends`.

**Cost.** None.
