# `--share` silently missed a header beside the project

**Found by** independent testing of accepting results.

**How it showed.** `../../lib/site.h` led to the sandbox's `/lib`.

**Cause.** The checkout was mounted directly under `/`, and leaving it was noticed only if a name in `/` was missing.

**Fix.** The placeholder is 15 folders deep, so such a path ends in an empty folder. Under `--map-path`, each path outside the mapping is looked for beside the real checkout too.

**Test.** `a_mapped_compile_that_leaves_its_checkout_*`.
