# `a.h^` was an unknown target

**Found by** independent testing of `kiln ninja` against Ninja's source.

**How it showed.** An editor could not compile the open header. `-t clean a.c^` deleted files where Ninja refuses.

**Cause.** Targets were looked for only in the build file.

**Fix.** They are looked for in `.ninja_deps` too. A tool that is given a caret is left to Ninja.

**Test.** `a_header_with_a_caret_*`.
