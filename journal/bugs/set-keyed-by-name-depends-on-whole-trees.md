# A cached task that passed on a set of named trees ran again after every edit

**Found** independently. [A fix](set-of-blobs-defeats-reuse.md) caused it.

**How it showed.** Its keys held a tree, but were hashed by their names alone. An edit to a file that nobody read made it run again.

**Cause.** Sorting the keys asked the host for every handle in them, which counts as reading all of it.

**Fix.** Handles are looked at only if two keys differ in nothing else. That encodes each key once more.

**Test.** `a_set_whose_keys_differ_by_name_does_not_look_at_their_handles` in `sdk/rust/kiln/src/payload/tests.rs`. It was not run without the fix. The script showed the bug, and now it and its control hold.
