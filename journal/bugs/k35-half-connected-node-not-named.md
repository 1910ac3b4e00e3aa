# A node that could not reach half of the others was not named

**Found** independently, at bdb6977.

**How it showed.** It could not dial two of four, and the farm was called healthy.

**Cause.** Half was enough to pass, since the other half may be the sick ones. And only the first partner was pinged while that one
answered.

**Fix.** A node that misses half of its partners, and at least two, fails its check if each of those reaches more nodes than it does (see
[the other half of this](k35-one-cut-link-quarantines-both.md)). It pings just over half of its partners every 4 s, so up to five pings and
connections where there was one. The cost on a large farm was not measured.

**Test.** `a_node_that_reaches_half_is_blamed_only_if_the_other_half_does_better` in `crates/worker/src/peer_check.rs`, which tests the
rule, and fails under the old one. The script holds.
