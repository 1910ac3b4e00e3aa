# A printed result lost an entry of a map whose keys print alike

**Found** independently, at d3f51a3.

**How it showed.** Of the keys `None` and `Some("null")` only one was printed, and `kiln run` exited 0.

**Cause.** JSON has only text for keys.

**Fix.** Such a map is printed as a list of pairs.

**Test.** `a_map_whose_keys_print_alike_loses_no_entry` in `crates/client/src/json.rs`. It was seen to fail without the fix. There was no script.
