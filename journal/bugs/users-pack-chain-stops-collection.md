# One user's chain of tiny packs stopped the collector for everyone

**Found** independently, at bdb6977.

**How it showed.** With a chain of 45,000 packs to collect, another user's quota had not come back after thirty periods.

**Cause.** The sweep made one commit for each layer of references, with no limit.

**Fix.** Past 16 layers and a quarter of a period, the rest of the garbage loses its names and is collected in any order, as garbage with cycles already was.

**Test.** `a_long_chain_of_packs_does_not_hold_up_the_collector` in `crates/store/tests/store/hostile.rs`, which failed without the fix.
The script, ported to the new pack ids, now has the quota back after two periods.
