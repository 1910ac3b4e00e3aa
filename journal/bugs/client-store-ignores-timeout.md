# `kiln put` and `kiln get` gave up after 45 s, whatever `--timeout` said

**Found** independently, at bdb6977.

**How it showed.** They failed in an outage of 70 s, with `--timeout 10m`.

**Cause.** `Client::connect` capped the store's patience.

**Fix.** The cap is gone. A get of an object whose holders are all down therefore also waits for all of `--timeout`, 60 s by default.

**Test.** `the_store_waits_for_an_unreachable_cluster_for_as_long_as_it_was_told_to` in `crates/client/tests/waiting.rs`, which fails
without the fix. The script holds.
