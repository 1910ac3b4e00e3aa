# JSON arguments were reordered, handles as keys were lost, and a deep result made the command fail

**Found** independently, at bdb6977.

**How it showed.** A map that keeps its order arrived sorted. A result that was 130 deep made a job that had succeeded exit 1.

**Cause.** JSON was parsed into a sorted map, keys were printed without their table, and each level counted twice against 256.

**Fix.** [The new decoder](client-json-is-not-serde-json.md) keeps the order, prints a key like any value, and allows 1,024 levels. Some bound must
stay, since a guest chooses the depth and printing recurses.

**Test.** `a_deep_result_is_printed_and_so_is_a_handle_that_is_a_key` and `arguments_keep_their_order_and_are_not_rounded_twice_or_to_infinity` in
`crates/client/tests/values.rs`. They failed without the fix. The script holds, with its trigger and without.
