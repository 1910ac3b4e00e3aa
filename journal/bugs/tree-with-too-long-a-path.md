# `Tree::from_paths` made a tree that could never be fetched

**Found** independently, as a lead.

**How it showed.** It took a path of over 4,095 bytes, the documented limit, which `kiln get` and lookups then refuse.

**Cause.** Only each name was checked.

**Fix.** It returns an error. Trees that are put inside one another can still pass the limit together, since a tree does not record its depth. `kiln get` then says so.

**Test.** `a_path_that_is_too_long_to_fetch_is_refused` in `sdk/rust/kiln/src/tree.rs`. It failed without the fix.
