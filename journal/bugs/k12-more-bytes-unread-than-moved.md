# The count of prefetched bytes that were never read exceeded all that was fetched
**Found** independently. Its script showed it at 17a8669.

**How it showed.** 79 MB were "never read", of 6 MB that were fetched.

**Cause.** A chunk that the disk's cache had evicted, and that was still among the hot chunks in memory, was "prefetched" from there again and again.

**Fix.** `Records::has` also looks among the hot chunks.

**Test.** `a_chunk_that_is_kept_in_memory_is_not_prefetched_again` in `crates/store/tests/store/ahead.rs`. It was seen to fail with the fix switched off. The script now holds, and so does its control.
