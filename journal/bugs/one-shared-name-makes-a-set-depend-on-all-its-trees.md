# If two keys of a set differ only in their trees, a cached task that passes it on depends on every key's tree

**Found** independently. [A fix](set-keyed-by-name-depends-on-whole-trees.md) left it.

**How it showed.** It ran again after an edit to a tree that it had never compared. Its answer was right.

**Cause.** One tie makes the SDK rank the handles of all the keys.

**Fix.** Only the keys that tie are ranked.

**Test.** `only_the_keys_that_tie_are_ranked` in `sdk/rust/kiln/src/payload/tests.rs`.
