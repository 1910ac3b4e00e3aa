# `kiln exec -o` gave a file outside its mounts another file's mode and time

**Found** by independent testing of [an earlier fix](chmod-or-touch-parts-a-hard-link.md), which caused it.

**How it showed.** `a` and `b` had equal bytes, and `a` had a hard link outside the mounts. After `ln -f b a`, that link's mode had gone from 600 to 644. `rm -r e; mv d e` did the same.

**Cause.** A result says that a file began as an input, but not as which. The writer took any such file with a path's old bytes for the one that had been there.

**Fix.** Any input that a program links or moves is in its result. So the writer changes the mode, time or names of a file with outside links only if the result has no other input. Otherwise it refuses (`check_shared` in `files/write/merge/identity.rs`).
An equal file that comes with a renamed folder is refused too, as one that was itself renamed already was.

**Test.** `a_file_outside_the_mounts_is_not_taken_for_an_equal_one_that_replaced_its_name`.

**Rejected.** To suspect only inputs with equal bytes misses `cat a >b; mv b a`. To suspect only those that are gone misses two files that are swapped through links.

**Cost.** `chmod 600 a; rm junk` is now [refused](exec-refuses-to-remove-a-linked-file.md) if `a` has an outside link. So is one `chmod` of several such files.

**Limit.** If a program links a file of the same bytes, mode and time in place of `a`, and removes that file's first name, `a` keeps its outside link. Nothing about that file changes.
