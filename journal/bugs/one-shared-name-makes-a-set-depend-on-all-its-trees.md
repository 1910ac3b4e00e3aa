# If two keys of a set differ only in their trees, a cached task that passes it on depends on every key's tree

**Found** independently. [A fix](set-keyed-by-name-depends-on-whole-trees.md) left it.

**How it showed.** It ran again after an edit to a tree that it had never compared. Its answer was right.

**Cause.** One tie makes the SDK rank the handles of all the keys.

**Still open.** No fix has been tried. It could rank only the keys that tie.
[Its script](../../testing/known-bugs/other/one-shared-name-makes-a-set-depend-on-all-its-trees) shows it.
