# A restarted replica of three never voted again, if its peers differed about where a former member was

**Found** independently. [A fix](copied-node-votes-twice-and-loses-jobs.md) caused it.

**How it showed.** A node moved while one replica was cut off, and was later drained. The next replica to restart said for ever that it had heard from different copies of a third.

**Cause.** It compared all its peers' claims, and nothing renews those about a former member.

**Fix.** Only claims about fellow voters are compared.

**Test.** `a_replica_restarts_although_its_peers_differ_*` in `crates/consensus/tests/group/growing.rs`. It was seen to fail without the fix. The script and its control hold.
