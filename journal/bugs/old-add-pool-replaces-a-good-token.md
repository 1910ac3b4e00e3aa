# The previous release's `add-pool` replaced a pool's token with one that is refused

**Found** by reading, when pools came to need the authority.

**How it showed.** The old command succeeded on an upgraded farm, and then neither token admitted a node.

**Cause.** A leader took that call from a client of the previous release, as it takes any other.

**Fix.** It refuses that one call. The old command has by then declared the pool with the slots and labels that it was given.

**Test.** It needs the previous release's program, so it was tried by hand.
