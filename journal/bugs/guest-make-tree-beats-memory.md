# Guests within small memory limits took a node far past its memory, through `make-tree`

**Found** independently, at bdb6977.

**How it showed.** Ten guests of 80 MiB took a node to over 5 GiB.

**Cause.** Only what was copied out of the guest was charged, and the node's own form of an entry is many times larger.

**Fix.** Each entry is charged 384 bytes more, before any is resolved, and the entries are sorted in place. So a folder of a million entries needs a
limit of about 450 MiB.

**Test.** `a_new_folders_entries_are_charged_what_they_take_the_node` in `crates/sandbox/tests/sandbox/hostile.rs`. It failed without the fix. The
script holds, with its trigger and without.
