# A farm that was planned with host names never started, if they also had IPv6 addresses

**Found** independently, at 59c2720.

**How it showed.** With `localhost` for every host, `bootstrap` gave up with "cannot reach [::1]".

**Cause.** A node listened at 0.0.0.0, and everyone took the first address of its name.

**Fix.** A node advertises the address of its name that it listens at, and listens in IPv6 if the name has no other. A contact stands for all its addresses, and `bootstrap` takes one that answers.

**Test.** `a_node_advertises_an_address_that_it_listens_at` in `crates/node/src/process/preflight.rs`, seen to fail with the fix switched off. The script holds, and so does its control.
