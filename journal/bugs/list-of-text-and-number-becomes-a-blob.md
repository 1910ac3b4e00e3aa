# The list `["$kiln::blob", 0]` arrived as a blob

**Found** independently. [A fix](blob-in-untagged-enum-becomes-another-variant.md) caused it.

**How it showed.** It became the blob's variant of an untagged enum, if the value had a blob elsewhere.

**Cause.** The form that handles have in the second, checking decode was accepted in the first too.

**Fix.** It is accepted only in the second.

**Test.** `a_list_that_looks_like_a_handle_stays_a_list` in `sdk/rust/kiln/src/payload/tests.rs`, which was not run without the fix. The script showed the bug, and now holds.
