# The folder of reusable results grows past `reuse_bytes`

**Found** by reading, at bdb6977.

**Still open.** No fix has been tried. [Its script](../../testing/known-bugs/other/k37-reuse-passes-its-budget) shows it, and gives the likely cause.
